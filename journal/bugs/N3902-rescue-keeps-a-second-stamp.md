# N3902. A rescue listed a write at its second stamp if a revoked server gave the first

**Found by** `TestNoActClosesAWayBack` with `-ways.all`, on a slowed build. **Fixed.** Nothing was lost or doubled, but the record was listed late.

**It showed** when a server that had revoked its predecessor stamped a write again from a phone's copy, and was lost before it had had the first stamp from other phones. A replacement put the record back at its first place. A rescue from the same phones did not.

**Cause.** `rescue.Pool.Merge` took no entry at a void position into the history. It lacked the server's rule for entries that are borne out.

**Fix.** The rescue now asks the server's own queue for those entries, and admits their positions on its roster in memory. Its file then says of them what a server's export would, so the list of void positions, the unused ones and the charts' counts need no rule of their own. The same holds where the write was in its author's outbox, and the made-up position that it had there is left out.

**Tests.** `TestARescuePutsAWriteBackAtARevokedServersStamp` failed before. `TestAWriteThatItsAuthorBearsOutKeepsARevokedServersStamp` failed on the first version of the fix, which left the importing site waiting for the made-up position.

**Cost.** None.
