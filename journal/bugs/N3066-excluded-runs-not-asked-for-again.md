# N3066: what a full queue turned away from a revoked server waited for a restart

**Found by** an independent tester (a model), before 0.9.0. After `site-lost`, 18 X-rays filled the review queue and hid an allergy. The fix of S4 got the allergy listed. But three X-rays still did not come once the rest had been accepted.

**Cause.** A new term has phones offer their own writes again. An excluded run was examined only once in a run of the server.

**Fix.** The salvager remembers the runs that did not fit, and fetches them again when there is room.

**Test.** `TestExcludedRunsThatAFullReviewTurnedAwayComeOnceThereIsRoom`.

**Cost.** Those runs cross the air once more for each time that room is made.
