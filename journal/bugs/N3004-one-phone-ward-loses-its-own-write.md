# N3004: a ward of one phone lost its own saved writes in a raid

**Found by** an independent tester (a model).

**How it showed.** The lab's only phone saved ten allergies just before the server died. After a raid that left only that phone, three were lost.

**Cause.** An author was never one of its own holders. It kept such writes in memory, and offered them only to hubs.

**Fix.** With no server, it stores them as spread copies, which any server fetches. They now outlast a restart of the app too.

**Test.** `TestEveryWriteSpreads`, on its author.

**Cost.** One signature and a write to the disk as an outage begins. Afterwards, those copies are in the phone's list until the server releases them.
