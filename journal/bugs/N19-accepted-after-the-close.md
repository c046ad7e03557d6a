# N19. Phones never erased themselves if held records were accepted after the close

**Found by** an independent tester (a model).

**It showed** as five phones that kept their records after a second closing, with nothing unarchived.

**Cause.** A phone keeps an excluded run until its events are safe, and after a close nothing becomes safe.

**Fix.** An event in a closing's archive counts as safe for that, as it does for every other release.

**Test.** `TestPhonesEraseThemselvesOnceWhatWasAcceptedAfterTheCloseIsArchived`.

**Cost.** None.
