# N3902. A rescue lists a write at its second stamp if a revoked server gave the first

**Found by** `TestNoActClosesAWayBack` with `-ways.all`, on a slowed build. **Open.** Nothing is lost or doubled, but the record is listed late.

**It shows** when a server that has revoked its predecessor stamps a write again from a phone's copy, and is lost before it has had the first stamp from other phones. A replacement puts the record back at its first place. A rescue from the same phones does not.

**Cause.** `rescue.Pool.Merge` takes no entry at a void position into the history, and leaves out one whose event is there already. It has nothing like the server's rule for entries that are borne out.

**Why it is open.** A rescue's file tells its importer that those positions are void. The fix must take the borne out ones from that list, from the unused positions and from the counts of each chart, and there was no time to check all three.

**Test.** `TestARescuePutsAWriteBackAtARevokedServersStamp` is expected to fail. With `-ways.all`, the way "a rescue" can also fail after a cut of the night's return. The part that is drawn by default has no such scene.
