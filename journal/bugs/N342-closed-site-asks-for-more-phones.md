# N342. A closed site told its operator to enrol more phones

**Found by** an independent tester (a model).

**It showed** half a minute after the last phone had erased itself: every record was `unsafe`, with a warning, and an error in the log.

**Cause.** The count of copies did not know that phones are meant to erase what the archive has.

**Fix.** While the mission is closed, archived records are left out of that count. An enrolment opens it again, and they count again.

**Test.** `TestAClosedSiteAsksForNoMoreCopiesOfWhatIsArchived`. **Cost.** None.
