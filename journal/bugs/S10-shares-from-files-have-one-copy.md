# Shares from handover files were on neither the spare nor the USB copy

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A replacement took in one phone's file and died. Its spare took over, with a stick that had been `current`, and the second file brought back 0 of 10 saved photos.

**Cause.** Shares that are too few to decode waited in the server's own store. A sync carried only runs. That went for shares from a phone that came once and left, too.

**Fix.** Each sync brings a mirror those shares, and it stores them under the keys that a server uses. A spare, headquarters' mirror and the USB copy all run that code.
A mirror offers them to each later leader, so a blank server gets them too. So does the reader of a stick's other folders.

**Options.** Giving them to phones as shares would not work: a share's symbols belong to one phone's number, and the planner knows a holder by one number.
Sending them all through a rebuild would double its traffic for shares that are decoded two seconds later, so they go only while nothing is being fetched.

**Tests.** `TestASpareThatTakesOverHasTheSharesOfItsLeadersFiles`, `TestABlankServerGetsTheSharesOfEarlierFilesFromAMirror` and `TestAMirrorIsNotSentItsSharesAgain`.

**Cost.** Three new messages. A mirror's link carries each such share once.

**What is left.** A site with no spare, mirror or stick still has one copy. A share in a file whose proof fails is kept only in memory.
