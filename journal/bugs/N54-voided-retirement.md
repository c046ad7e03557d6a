# N54. A retirement that a server's revocation voids cannot be made again

**Found by** an independent tester (a model), from the code. Another model made it show.

**Open.** No fix has been tried.

**Cause.** The record that ends a retirement is a revocation, so a void one is held, and `retire` refuses a held phone. To confirm it leaves an honest leaver under `except`. To dismiss it has the site wait for a phone that has erased itself.

**Test.** `TestAVoidedRetirementCanBeMadeAgain`, which is expected to fail.
