# N553. The test of a fold's growth failed on a busy machine

**Found by** two of four whole test runs, in its case of merged wristbands. The product was right: that fold grows in step with its chart, and is no slower than before.

**Cause.** It compared two times by the wall clock, while other packages' tests came and went between them.

**Fix.** It takes the processor time of the fold's thread. The sizes, the ratio and the floor are the same.

**Test.** `TestNoFoldGrowsWithTheSquareOfItsChart`. On Windows it takes the time of the whole process.
