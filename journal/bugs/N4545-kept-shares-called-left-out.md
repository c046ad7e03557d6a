# N4545. `receive` said that it had left out shares which it had kept

**Found by** an independent tester (a model). **Fixed.**

**How it showed.** A closing's file of pieces was given to a blank server. It said that the file had nothing that it lacked, and that 18 parts were left out for a wrong seal. Those parts then brought six photos back.

**Cause.** A share whose own signature does not check is kept, since only decoding can tell. It was reported as a run with a wrong seal is.

**Fix.** Such shares are counted apart, and the summary says that they are kept.

**Test.** `TestSharesThatAreKeptUnprovedAreNotSaidToBeLeftOut`, which failed before.

**Cost.** The result of `receive` has a new count, `unproved`. `unsealed` no longer includes those.
