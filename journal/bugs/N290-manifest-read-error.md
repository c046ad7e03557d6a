# N290. One read error on the manifest hid the loss of a file

**Found by** a review. **Fixed.**

**It showed** in a test: with a segment gone and the manifest unreadable for a second, a store opened with 80 of 100 records and reported nothing. Its next write replaced the manifest, so no later start could tell.

**Cause.** Any error was taken to mean that there is no manifest. Segments were tried again for five seconds, and this file was not.

**Fix.** It shares those five seconds. If it still cannot be read, the store starts as it does with a torn one, since the manifest holds no record.

**Tests.** `TestAManifestThatCannotBeReadForAMomentStillShowsWhatIsLost`, `TestAnOwnerStartsThoughItsManifestIsNeverRead`.

**Cost.** Up to five seconds at a start, while that file gives errors.
