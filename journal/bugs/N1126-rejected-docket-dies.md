# N1126: rejected records died with their revoked keepers and the server

**Found by** an independent tester (a model). **Fixed.** It came of N1074's fix.

**It showed** when a docket's records were rejected, its three keepers were revoked, and the server died. `review accept` no longer knew them.

**Cause.** A revoked phone was told to erase rejected records, and only undecided ones were copied again.

**Fix.** A docket is copied until its records are accepted, and a revoked phone keeps it until three others have it. The test is `TestRejectedEventsOutliveTheirDocketsRevokedKeepersAndTheServer`.

**Cost.** Rejected records keep their room on three phones. The status still warns only of undecided ones that are short of copies, and a retiring phone still does not wait for rejected ones.
