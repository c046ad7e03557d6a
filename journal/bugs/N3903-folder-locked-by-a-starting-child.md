# N3903. A folder stayed locked while its process was starting a child

**Found by** repeating the drill's tests, in a plain run on a busy machine. **Fixed.**

**It showed** in `TestFieldFailures`. A phone whose power had been cut could not open its own folder again: "it is in use by another phone that is already running".

**Cause.** The lock on a folder itself was given up only by closing its file. Such a lock lasts until every copy of that file is closed, and a child has copies from its fork until it runs its program.
The drill keeps its phones in one process, and several drills were starting servers. Any test that closes a folder and opens it again beside others could fail so.

**Fix.** The folder is unlocked before its file is closed, as its lock file always was. Beside a loop that started children, 152 of 771 locks failed before, and none of 1,105 after.

**Test.** `TestAFolderIsFreedThoughAChildStillHasItOpen`, which failed before.

**Cost.** None.
