# N295. The file cache multiplies while photos come back

**Found by** K30's larger run. No record was lost.

**It showed** in a rebuild of 12.3 million events on loopback, with photos coming at about 30 a second. The cache held at 11 GB in 3,501 files, for 752 pages. The run was stopped there.

**Cause.** Each photo that joins a page has that page filed again. The replaced file is kept for two minutes for its readers, with no bound on the bytes of such files.

**Fix.** Only the last replaced version of each page is kept. A reader that has an older one in view already reads the newest in its place, so the cache is at most twice its usual size.

**Test.** `TestPhotosThatComeBackOneByOneDoNotMultiplyTheFileCache`. The large run was not made again.

**Cost.** None that we measured. Each photo still has its page filed again.
