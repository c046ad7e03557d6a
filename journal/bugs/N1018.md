# N1018. A standby with a full disk was called ready

**Found by** an independent tester (a model). 0.7.0 has it too. **Fixed.**

**It showed** when such a standby took over, and saved nothing. Also, a spare whose disk filled drew no warning if a standby was ready.

**Cause.** A standby writes nothing until it takes over, so its disk never failed in a trial. A failed spare was left out of the search for spares, as if there had never been one.

**Fix.** A standby tells the server its free space. It is `full`, on the roster, unless that holds the history, at the guide's 140 bytes a record, with 200 MB or half the disk to spare.
A flat 200 MB was tried first. It called a small, empty disk full, though that could take over.
A failed spare counts as one that has just been lost, and a warning names it.

**Tests.** `TestAStandbyWithNoRoomIsCalledFullUntilItHasSome` and `TestASpareWhoseDiskHasFailedIsMissedThoughAStandbyIsReady`.

**Cost.** A new state of a standby, and a key on the roster. Room is judged only at a trial, so the history can outgrow it in the next 30 days.
