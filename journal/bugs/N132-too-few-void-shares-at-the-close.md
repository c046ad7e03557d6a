# N132. Phones with a trace of a revoked server's entries did not erase themselves at the close

**Found by** the simulator, seed 1762, once it drew closings. **Fixed.**

**It showed** as phones that stayed "Not erased yet". Nothing was lost. It took entries that a revoked server stamped unseen, of which only an index was left (seeds 70003128 and 70003218), or too few shares.

**Cause.** Such positions are void. They cannot be written off, and their events cannot be reviewed, so nothing released them. Their symbols were gathered in memory only, so to release them would have destroyed what a late phone could complete.

**Fix.** After a closing the server stores such a trace, and then releases it (`review/traces.go`). As in [N99](N99-closing-splits-shares-between-servers.md), only the server that first closed the mission takes over shares. It loads them at each start, so a late phone's symbols still complete them, and `except` still counts them. A phone still keeps any body that is in review.

**The same mistake elsewhere.** An excluded run that was forged or damaged on its phone was never examined, and so never released. The phone now holds it to its seal when it is asked for it, and deletes it as it would any other. See also [N281](N281-forged-run-blocks-erasure.md).

**Tests.** `closing_void_test.go`, and the story `closing-with-too-few-void-shares`. The simulator has lost its excuses for void shares, void indexes, forgers, and shares of a term with no opening. The last went with [N280](N280-term-with-no-opening-at-the-close.md).

**Cost.** Those symbols and indexes are on the server alone, and in no archive or copy. The store has a new key, `sv`. The server keeps in memory each excluded run that lacks bodies.
