# N810: a dose that the server held for review was plainly due

**Found by** an independent tester (a model).

**How it showed.** A phone recorded morphine and an allergy out of reach, and was made a reader's or revoked. Once it connected, "Ask if given" became Due, and the chart said that nothing was missing.

**Cause.** The phone had been heard, and nothing that judges a chart looked at the queue for review.

**Fix.** The queue names the charts of its events in the server's list of silences, which every reader and app already goes by. Those charts say so, and their doses are in doubt, until the events are accepted or rejected.
Beyond 64 charts, or if a held event cannot be read, every chart does.

**What was rejected.** Keeping the phone's own silence would have doubted its whole ward, and said nothing of the allergy.

**Cost.** Whoever has a revoked phone can put charts in doubt by writing to them, until an operator rejects the writes. No form is blocked.

**Test.** `TestADoseThatAwaitsReviewKeepsItsChartInDoubtUntilItIsRejected`.
