# K61. The guard for a browser's failed reads had never failed

**Found in** the project's own records.

**Cause.** It tested the store alone, which was sound in 0.3.0 too. The engine above it deleted what it could not read.

**Fix.** `web/test/reads.test.js` has the app hold the last copy of three notes, and fails its reads in the worker while a blank server asks for them.
With 0.3.0 none comes back, and today all do.
