# N327. A phone whose outbox had filled its budget confirmed no write for many seconds

**Found by** an independent tester (a model). **Fixed.** Nothing was lost.

**It showed** once the server was back, with 7,000 small writes on a budget of 2 MB and syncs of up to 20 ms. A new dose waited 10.5 s for `local`.

**Cause.** Before each segment that it wrote, a sync compacted until the folder fitted its budget. With the live records alone over that, it never could, and copied every segment that had a twenty-fourth of garbage.

**Fix.** A sync allows for the live bytes beyond 85% of the budget, so an overfull store has the same room for garbage as a full one. Compaction between syncs is as it was.

**What lost.** Compacting in a sync only once a third of the log was garbage was no quicker, and took the folder to 4.4 MB.

**Test.** `TestASyncOfAnOverfullStoreDoesNotCopyItsLogOverAndOver`. In the tester's case the wait is now 1.2 to 2.7 s, and the backlog is safe in 7 s for 21.

**What was left.** At 250 kB that outbox is eight times the budget, and the wait was still 58 s. Its segments are of 4 KB, and its room for garbage is a fiftieth of the log.
More room would let the folder pass the budget by more than its outbox.

**The second fix.** The garbage came from storing each write again with its position. A receipt is now one small record of its own: see [Forms and the outbox](../forms-and-the-outbox.md), and `TestABacklogIsNotStoredAgainAsItIsStamped`.

**Cost.** That folder's peak was 3.2 MB, where it had been 2.4. It is still within the budget and the outbox together.
