# N4405. An export at a running spare or mirror was not in the access log

**Found by** a review of the project's records, and confirmed on the real program.

**It showed** when `export --partial` at a spare printed every record, left no line in the log, and said that no server was running. The manual said that each reading at a mirror is logged.

**Cause.** That command reads the folder itself, as it does a stopped server's, and never told the running one.

**Fix.** It first has that server log the export, which reaches the site as a mirror's readings do. If that fails, it says so and goes on: the disk may be the last copy, and whoever can read it could as well stop the server.

**Test.** `TestAnExportOfARunningSparesOrMirrorsDiskIsLogged`.

**Cost.** One request, and at most ten seconds if that server is stuck.
