# N6. An old handover file hid its phone's later shares

**Found by** an independent tester (a model).

**It showed** as a page that stayed missing with enough phones connected, because one of them had sent a file from before the page was sealed again.

**Cause.** A phone's report has positions and counts, and no seals. Symbols from its file were booked as that phone's answer, so it seemed to have nothing more to give.

**Fix.** Symbols that came in a file, or that a start finds on the disk, count towards decoding but not as an answer. Their phone is asked once.

**Test.** `TestAnOldFileDoesNotHideWhatItsPhoneHoldsNow`, with a restart too. The simulator now draws files that are sent long after they were saved.

**Cost.** After a file or a restart, a phone sends again its symbols of the pages that still wait for others: once, as `TestAPhoneThatHasOnlyWhatItsFileHadIsAskedOnce` shows.
