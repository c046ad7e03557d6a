# The journal

Each file here is one design decision: the problem, the options with their numbers, what failed, and what was chosen. [bugs](bugs) has a file for each bug, named by its id.
An entry describes the code as it was when it was written. [The manual](../README.md#the-manual) describes it as it is.

**The commits between `78995941`, which is 0.8.0, and `9993d0f5` were not kept.** All their work is in `9993d0f5`.
So an id from that span cannot be checked out, and the figures that were measured at one cannot be repeated there. That includes the commit that had 0.8.0's design under the later drill.

To start, read these:

| For | Read |
| --- | --- |
| A rebuild as staff see it | [Sparing the air](sparing-the-air.md), [at the limits](at-the-limits.md), [where the time goes](where-the-time-goes.md), [one relay](one-relay.md), [the early list](the-early-list.md), [volumes first](volumes-first.md), [a burst of lists](a-burst-of-lists.md), [the board](the-board-in-a-rebuild.md), [sealed pages](sealed-pages.md) |
| An outage | [Hubs](hubs.md), [senders go by the channel](senders-go-by-the-channel.md), [who has been heard](who-has-been-heard.md) |
| The air | [Sharing turns](sharing-turns.md), [news with the list](news-with-the-list.md), [stamps for posts](stamps-for-posts.md), [followers, undone](followers-of-the-tail.md), [with no server](the-air-with-no-server.md), [a ward's care first](a-wards-care-first.md), [the app's work](work-that-grew-with-the-board.md) |
| A raid | [Spreading](spreading.md), [the site was lost](the-site-was-lost.md), [acts that cross](acts-that-cross.md) |
| Memory | [Counting memory](counting-memory.md), [bounded reads](bounded-reads.md) |
| Pictures | [A picture follows its record](a-picture-follows-its-record.md), [room for pictures](room-for-pictures.md) |
| How it is checked | [The simulator](simulator.md), [the drill](drill.md), [the independent check](independent-check.md), [the checks, audited](checks-audited-for-0.9.0.md) |
