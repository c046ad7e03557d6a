# A replacement took the first snapshot that it was offered

**Found by** `ridgeback-wifi` at full size, in one run of two.

**It showed** as a first list after 91 s. The snapshot covered 655,000 entries where a sixth of the phones had one of 1,180,000, so the list waited for 35 pages in place of 4.

**Cause.** The server chose among the few phones that had reported after 2 s, and then wanted only sections of that snapshot.

**Fix.** Until the awake phones have answered, which is 3 s at most, it takes only one that is as fresh as a server would make.

**Test.** `TestAnOldSnapshotIsNotTakenWhilePhonesAreArriving`.

**Cost.** Up to 3 s where no phone has a fresh one. The backlog has the air in that time.
