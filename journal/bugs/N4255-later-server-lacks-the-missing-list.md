# N4255. After a revocation, no later server could say whose records were lost

**Found by** the project's own records, as what [C4](C4-revocation-empties-missing-list.md) left. **Fixed.**

**It showed** when a rebuild lost a page, the dead server was revoked, and its replacement was lost too. The next server named none of the three charts, and left every entry `uncounted`.

**Cause.** Only the dead server's counts say whose the entries were, and phones dropped those at its revocation.

**Fix.** The revoking server lists the counts that it has taken on the roster, by their digests, as it already does a snapshot. Phones keep those, and a later server takes them. They stay `unproved`, and clear no chart.

**Test.** `TestALaterServerSaysWhoseRecordsARevokedOneLost`, which failed before.

**Cost.** About 60 bytes of roster for each part of the counts that has a lost entry. A phone keeps such a part in place of a newer one, so other pages of its span would be `unproved` too if they were lost later.
