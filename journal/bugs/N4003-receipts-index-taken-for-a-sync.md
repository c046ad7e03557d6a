# A receipt's index was taken for a sync

**Found by** the simulator, when a change to the server's messages shifted the timing of a story in `TestEveryWriteSpreads`. The bug is older than that change.

**How it showed.** On a small site, a write that was saved shortly before the server died stayed on its three keepers for the whole outage. A raid that spared only one other ward would have lost it, against promise 14.

**The cause.** An author spreads its own saved writes unless the server has said that they are widespread. The server went by how far each phone had the index from the start of a page, as a sync leaves it.
But a receipt brings the index of earlier entries too, with no bodies. Where a phone of every ward had just written, those joined on to what it had, and passed for a sync.

**The fix.** A phone's index counts only as far as the term had got when it asked for its last sync that ended. Entries that it holds whole count as before.

**The test** is `TestAWriteThatEveryWardHasOnlyNamedIsStillSpread`, which fails without the fix.

**The cost.** A write that was stamped while a sync was waiting may count only at that phone's next sync. Its author then remembers it for longer.
