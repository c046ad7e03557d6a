# N345. The simulator blamed the site for an entry that only forgeries were left of

**Found by** the simulator, seed 82007663. **The checker was wrong, and the product is unchanged.**

**It showed** as a site that excepted one void entry for good, though its event was in the history at another position.

**Why the site is right.** Both phones that had the entry had forged their copies, so no server can learn which event it was.
The checker allowed for that, but only where the forger had set its run aside. These phones' own enrolments were void, so they were shut out, and deleted their runs.

**The change.** It also counts the positions that a phone had forged before it was shut out. A first try looked for the forgeries on those phones, and was landed with its story failing for a few minutes. The story is `void-entry-only-in-forgeries.txt`.
