# A12. With 2.2 s syncs, a server that had met a standby saved nothing

**Found by** an independent tester (a model).

**It showed** as writes that were still local after 90 s.

**Cause.** A server falls silent 2 s into a sync, and closes its term if another server might have taken over meanwhile. A new term needs several syncs before it stamps, and each closed it again.

**Fix.** For a minute after a sync that was slow and ended, the server allows twice that time, up to 15 s, before it falls silent. The term is still closed whenever it does, so the order of writes rests on what it did. Mirrors and revoked servers no longer count as able to take over.

**Not chosen.** Keeping the term open through a silence, which would let a write be stamped below a spare's. Counting only standbys that are switched on, which would leave a site with a running spare stuck.

**Test.** `TestASlowDiskSavesWritesThoughAStandbyHasBeenMet`.

**Cost.** If a disk hangs within a minute of a slow sync, its spare takes over up to 13 s later.
