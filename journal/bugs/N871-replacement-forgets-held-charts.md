# N871: a held dose was due again on a replacement

**Found by** an independent tester (a model), trying to break the fix of N810.

**Cause.** A replacement knows from the roster which events awaited review, but it has their bodies only once their phone connects. A revoked phone may never.

**Fix.** The record that lists them also names their charts, encrypted for servers, since holders keep the roster too. Writing their author off ends the mark.

**What was rejected.** Marking every chart while any held event is absent: an operator cannot reject an event that the server lacks, so every order's form would stop for good.

**Cost.** About 60 bytes on the roster for each batch of held events, and their keys.

**Test.** `TestAReplacementKnowsWhichChartsAwaitedReview`.

## What 0.7.0 listed

Those records name no charts, so a replacement marked none. A server that has the events now lists them again, with their charts, once after its upgrade.
`TestTheChartsOfWhatAnEarlierReleaseListedAreNamedForAReplacement` shows it.

If the 0.7.0 server is lost before that, and the phone never connects, no device in reach knows the charts. The events are still listed under `except`. Only marking every chart could do more, which was rejected above.
