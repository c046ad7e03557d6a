# N990. A rescue that lacked a held write of the API could not be imported

**Found by** a review, while fixing [N1013](N1013.md). It came with N831, and is in no release. **Fixed.**

**Cause.** `missing_writes` was checked as a range of one phone, and such an id has no phone. The whole file was refused.

**Fix.** The list has its own check.

**Test.** `TestAnExportSaysThatARecordAwaitsReview`, with its second id.
