# N295. The file cache multiplies while photos come back

**Found by** K30's larger run. **Open. No fix has been tried.** No record was lost.

**It showed** in a rebuild of 12.3 million events on loopback, with photos coming at about 30 a second. The cache held at 11 GB in 3,501 files, for 752 pages. The run was stopped there.

**Cause.** Each photo that joins a page has that page filed again. The replaced file is kept for two minutes for its readers, with no bound on the bytes of such files.

**What might do.** Delete the oldest of them early, past some size. A reader that still needs one would have to start again.

**Test.** `TestPhotosThatComeBackOneByOneDoNotMultiplyTheFileCache` is expected to fail.
