# K14. A copy of a server from before the founding said a bare `whole` with no records

**Found by** a review.

**Ending.** Fixed where the server can know or suspect it. The rest is impossible.

**Cause.** The folder's mark was first taken at its first start, so a copy made before that passed for the original. A snapshot of the disk keeps the mark.

**Fix.** `init` takes the mark. A founder with no phone names under `except` any phone that joined another copy, unless this is the first start of that very folder. It can still enrol, so a folder can be made on one machine and moved to another. Its first phone ends the exception.

**What cannot be fixed.** A snapshot of a disk that was never served, or of a running machine, has the same bits and inputs as the original had at that moment. It must answer as the original did, which was right to say `whole`. One that has a phone or two says `whole` only once those are heard, and resigns if they know of a later enrolment. The enrolments of a site from before 0.4.0 cannot be given witnesses afterwards.

**Tests.** `TestAFounderWithNoPhoneSaysThatItMayBeACopy`, `TestACopyOfANewSitesFolderIsToldFromTheOriginal`.

**Cost.** A new site that is restarted before its first phone joins shows that exception.
