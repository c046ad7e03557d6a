# N242. Two starts in a row with read errors could mark a phone as copied

**Found by** an independent tester (a model), in two runs of three. **Fixed.**

**It showed** as needless alerts between one phone's own writes.

**Cause.** Each such start numbered its writes a random distance on from the last that it could read, so the later could have the lower numbers. A sound start links to the highest number, and so forked.

A review found a second way. Such a start can see an old write that has since left the outbox. When that was safe again it was stored as the last safe write, over the true one that was out of sight.

**Fix.** The record of boots, which the manifest has, gives a number of the last boot that wrote, and the distance counts from there. The manifest has the last safe write too.

**Tests.** `TestStartsInARowWithReadErrorsDoNotMakeAPhoneACopy`, `TestAnOldWriteThatComesBackIntoSightIsNotTakenForThePhonesLast`.

**Cost.** About 40 bytes of the manifest.
