# N2502. An early chart listed a record before one that it names

**Found by** a soak: two schedules in 12,068. No release has it.

**It showed** only in a chart that a rebuilding server gives early. A write had two stamps, and the server had its second and not yet its first. A later write of the first term, which names it, was listed before it.

**Cause.** The later write was lent by the snapshot, which had left out the one that it names. Lent entries are merged by position, and their edges reach the order's index only with their pages. The same would happen with no second stamp, if the named write was first stamped after the snapshot. The first guess, a fence, was wrong.

**Fix.** `Snapshot.Lend` already refused a chart whose authors' order gainsaid the order of positions. It now does so for edges too, and that chart waits for its pages. An earlier write of the named one's boot counts as named.

**Turned down.** Giving the index the lent entries' edges. It would then have to forget them if the snapshot were replaced or found wrong, for a case in 6,000 stories of faults.

**Tests.** `TestASnapshotIsRefusedIfALentEntryDependsOnOneThatIsStampedLater`, and the story `early-chart-lent-an-entry-that-names-a-later-one`. Both fail without the fix.
