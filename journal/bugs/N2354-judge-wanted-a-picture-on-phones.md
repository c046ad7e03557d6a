# The simulator called a picture lost that a spare kept

**Found by** an independent tester (a model), in a soak with pictures. The fault was the judge's.

**It showed** as "stamped, but only phones [] have it", after the author of a picture that the phones had no room for had retired. Promise 15 allows that while a spare keeps it.

**Cause.** The judge knew nothing of that. Mostly it demanded nothing at all, since it took the retired phone's disk for destroyed before its outbox was seen to empty.

**Fix.** Once a server lets the author go, the judge demands each picture that was said to be kept elsewhere on two servers' disks, less any that a fault has taken it from. A build that said so with no spare was caught in 3 stories of 3.

The second rebuild's comparison was also skipped whenever a revoked phone had a picture waiting. That excuse is gone.

**Test.** `pictures-on-a-spare-let-their-author-retire.txt`. With 60 seeds, the old judge failed 19 and the new one none.
