# N283. Shares with a few flipped bits did not decode

**Found by** an independent tester (a model). K2's fix was incomplete. **Fixed.**

**It showed** as pages that stayed missing, with three shares that each had 20 flipped bits and the sound phones away. From handover files, one wrong byte was enough.

**Causes.** Two symbols that are wrong in one and the same byte have errors that are multiples of each other, so both seemed right. And a share in a file whose proof failed was dropped.

**Fix.** The search solves from random symbols, and drops those that disagree in a column that the others bear out (`share/columns.go`). A file's failed share joins the search.

**A trap.** A failed search makes the pile drop its counted shares and ask for them again with proofs. A file cannot be asked, so a file's failed share stays in memory and never starts that.

**Tests.** `TestFlippedBitsInTheSameColumnsAreFound`, `spoiledfile_test.go`.

**Cost.** Up to 200 more eliminations in a row, off the server's thread, when enough symbols seem right and do not decode. Four or more wrong symbols in one column may still be missed, which is part of K2. The receipt still says that the phone must connect.
