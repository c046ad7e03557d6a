# N1222: a clone's write was listed before the one that it is linked to

**Found by** the simulator, at seed 71252646. Release 0.8.0 has it. Nothing is lost.

**How it showed.** A colleague's write named a clone's, which pulled that forward. The write that the clone went on from came later in a rebuild, and stayed behind.

**Cause.** New stamps woke either the rest of their own boot, if they filled a hole in it, or the boots that are linked to it. A clone is linked to the middle of a boot, and needs both.

**Fix.** They wake both (`order/edges.go`).

**Test.** `TestAPulledBootTakesAlongAWriteFromTheMiddleOfItsParentThatComesLater`, which was seen to fail.
