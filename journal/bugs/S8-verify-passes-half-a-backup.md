# S8. `verify` passed half a backup

**Found by** an independent tester (a model), who stopped the copying of a server's folder halfway through its store.

**It showed** as "131 entries in 69 sealed runs are sound", of 200, and an exit status of 0.

**Cause.** Only the manifest says which files a store should have, and its name sorts last. A store with no manifest was read as one that expects nothing.

**Fix.** Every release has written a manifest, so a reader now reports its absence as damage. That reaches `verify`, an export of a stopped folder, and a rescue. An owner still starts, and writes it again.
`verify` also fails on a store with no record, unless it is a new site's or a standby's, since a copy may have made the folder and none of its files.

**Test.** `TestVerifyFailsOnACopyThatStoppedAtAnyFileOfTheStore`, on the folder of every release.

**Cost.** `verify` fails on a replacement that no phone has reached yet, and says that it may be that.
