# N181. A write-off outlived its gap, and hid the next one

**Found by** an independent tester (a model).

**It showed** over two rebuilds. Pages were written off in the first, and a late phone then brought them. In the second they waited for one more phone. The site did not say `gaps`, a plain read gave a chart without its allergy, and `export` succeeded.

Another tester (a model) met it through N98's fix: an order that had been written off and had come back was never due again.

**Cause.** Only `--undo` took positions out of the roster's write-offs, and nothing told the operator to use it.

**Fix.** Once all that is written off in a page is back and safe, the server records that on the roster (`Found`), which ends the write-off there. It is not an operator's undo, because an act is listed as pending, and is held for review if its server is revoked.

**Why by pages.** An order that came from a snapshot or a remnant is known to lack its doses only because its position is written off. To end the write-off entry by entry would make such a dose due again (N98).

**Test.** `TestAWriteOffEndsOnceItsGapIsBackAndSafe`.

**Cost.** A few bytes of roster. In a page of which part is still lost, the entries that came back stay written off, and `except` lists that page's loss meanwhile.
