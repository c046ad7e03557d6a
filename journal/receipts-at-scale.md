# Receipts and copies with thousands of phones

At 5,000 phones a rebuild ended, and then the server fell behind for good: phones had no receipts for minutes, the backlog
never became safe, and memory reached 5.8 GiB ([the fleet's journal](fleet.md)). At 2,000 phones the backlog took 114 s to be safe,
and a ten-times rebuild took 62.5 s. The figures below are single runs on a machine that other work kept at a load of 25 to 80.

## The cause

The profile blamed `sendReceipts`, which looked at every waiting phone at every step, and we first took that for the fault. It was
only the symptom of thousands of phones waiting. The order of a keeper's messages gives a likelier cause. With the changes below,
5,000 and 10,000 phones passed on separate machines. [Another loop](fleet.md#up-to-16000-phones) remained.

1. When a rebuild ended, the whole backlog went to the three phones that were keeping live writes: 720,000 entries, 18 MB, for a budget of 16.
2. Each declined when it was full. What was already queued for it stayed queued, and the next phone was offered all the rest.
3. Receipts wait until keepers have the index of earlier entries. That index queued behind the copies, and a keeper with a
   busy queue was never counted as late, so nobody replaced it.

## What changed

| Change | Why this, and not something else |
| --- | --- |
| Each page of the backlog goes to three phones of its own, once it is a page. | A limit on what one keeper is promised would also have worked, but sends entries that are compressed twice and later sent again as a page. |
| Receipts and indexes have a lane that nothing overtakes. | The simulator found a receipt waiting 50 s behind one copy on a slow link. Copies can count on the first lane's indexes, so none goes twice. |
| A waiting receipt is looked at again after 20 µs for each that waits. | It bounds their share of the thread with three lines. A queue ordered by position would need rebuilding at every resend. |
| At most 32,768 writes are asked for at once, and a keeper is sent only the oldest 32,768 of the index. | See the second table. |
| The backlog's pages are written out plain during a rebuild, and compressed after it. | Compressing them was 17 s of the 191 s of CPU in a ten-times rebuild. It had been done early only to bound memory. |
| Links put messages in a queue, and no longer take a lock. | See [below](#phones-that-only-looked-slow). |

| Ten times: 2,000 phones, 13.1 million events, 4 cores | Rebuild, s | Backlog safe, s | Server CPU, s |
| --- | --- | --- | --- |
| As released | 63.8 | over 110 | 191 |
| The backlog shared out, and compressed afterwards | 50.7 | 64.2 | 174 |
| The queue, with quicker decoding and sheets | 44 | 55 | 155 |

The 44 s did not hold. After the grants were made smaller, three quiet runs on fresh seeds took 52 to 57 s, and one more here took 52 s with
173 s of CPU. A page then cost 4.5 µs an event to decode, against 2.7 in other runs of the same decoder, so the machine may explain much of the gap.
The two builds were not run in turn, and we do not know how much is the pacing. That profile also had 9 s of compressing the backlog, which starts
whenever the decoders are idle for a moment.

| 4,000 phones, a backlog of 720,000 and little history | Rebuild, s | Backlog safe, s | Most unnamed | Write p99, ms |
| --- | --- | --- | --- | --- |
| Any number of outboxes at once | 24.0 | 36.8 | 313,000 | 7,908 |
| 32,768 writes at once | 14.4 | 23.0 | 31,000 | 469 |

In the first of those runs the window had grown to 8 MB and asked 1,192 phones at once. The stop on unnamed entries came too late,
since it counted only what had arrived.

One step made things worse. With the backlog in the lane of the routine syncs, Ridgeback's took 38 s to be safe, not 23: its last
page waited behind 48 syncs. It now has a lane of its own, ahead of them.

## Phones that only looked slow

A phone's speed is the gap between the two chunks of a grant. On a starved server, 1,850 of 2,000 phones were marked slow, where 222 were,
and the rebuild crawled at 1.5 MB/s from the few that were left. We logged every gap and replayed the logs through other estimators.

| Fast phones marked slow | Ridgeback | Ten times |
| --- | --- | --- |
| As released | 14% | 70% |
| A link reads on while the server is busy | 6% | 17% |
| The typical speed follows phones' averages, and not single gaps | 2% | 14% |
| Also allowing for twice the measured noise (not kept) | 0% | 1%, but 66% of the slow ones missed |

A link used to read its second chunk only after it had got the server's lock for the first, so every wait for that lock looked like a slow radio.
What remains is the scheduler's own delay. Kernel receive timestamps would remove it, and were not tried.

## A live write's receipt

It used to wait 20 ms for keepers before it carried the index itself. Tracing the slowest 1% showed that keepers need about 40 ms on a full
channel, so the wait nearly always ran out. It is gone.
