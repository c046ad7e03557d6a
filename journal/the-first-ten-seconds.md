# The first ten seconds of a rebuild

`ridgeback-wifi` settled in 26.1 s with the air full, every write was stamped in 6.5 s at p99, and the charts in use took 12.3 s. [An earlier entry](sparing-turns.md#why-two-targets-cannot-be-met-in-this-order)
argued that 4 s could not be met, because a write waits for its phone's backlog and the backlogs take over 7 s of airtime. That argument was wrong.

## How we looked

A scratch build logged every message at the server, and every turn on the emulated air. One run, by kind:

| What | Count | kB | Remark |
| --- | --- | --- | --- |
| Pages and symbols | | 26,100 | |
| Outboxes | 180 | 2,660 | 37 bytes a write, against 21 in a page |
| The backlog's index, to three keepers | 574 | 1,110 | |
| Receipts for backlogs | 180 | 449 | Their authors knew nearly all of it |
| Live receipts | 1,350 | 1,680 | Half of that is the backlog's index, carried so as not to wait |
| The backlog's two copies | | 3,260 | |
| Welcomes, and reports | 360 each | 109 | Two of each for every phone |

The air was full of handshakes for the first 1.7 s. A small turn costs more than its own 0.18 ms, since it also makes the bulk sender's next turn one with two contenders, which is 0.27 ms more.

## What we changed

Three machines of 8 cores each ran one seed, 9002 to 9004, with the log on. Each row has the changes above it, and lists the three seeds.

| Change | Settled, s | Every write stamped, p99, s | Its own effect |
| --- | --- | --- | --- |
| 0.4.0 | 25.8, 26.3, 26.1 | 5.7, 6.7, 6.9 | |
| Outboxes in the order that staff wrote on their phones | 26.5, 26.3, 26.2 | 4.0, 5.3, 5.5 | 120 more small turns |
| Receipts as outlines; the first report inside the proof | 25.5, 25.3, 25.9 | 4.2, 4.3, 4.6 | Receipts 449 kB to 189. Welcomes and reports 360 to 180. Slow phones' downlink 1.8 s to 1.5. The term opens 0.2 s sooner. |
| The same again, with a log of chart reads | 25.8, 25.5, 25.5 | 3.8, 5.8, 7.0 | The p99 is not steady: see below |

**The order of outboxes.** Not every phone has someone waiting on it. At 60 writes a second over 180 phones, a share 1 − e^(−t/3) have been written on by t seconds. Served in that order from 1.9 s, with 5.5 s of work in all,
the longest wait is about 2.6 s. We had asked the smallest and fastest first, which is best for the mean and worst for whoever writes on a slow phone.

The gain was less than that sum said, and came and went. The log showed outboxes whose first 4 KiB came at once and whose rest came 3 to 5 s later. A dozing phone's first answer takes 160 ms, so the pacer
took most phones for distant ones and paced them apart. [The new pacer](../internal/core/server/air/flow/doc.go) ended that, and the p99 fell to 3.5 s.

**Outlines.** The seal of a backlog's receipt covers uncompressed parts, so its author can make the same bytes in any release. The cost is on the phone: where it has no room for the copy, it keeps an index
of about 80 bytes a write in place of 6, until that is pruned.

## Live receipts wait for keepers after all

While a backlog's index was on its way to keepers, each live receipt carried it too, so as not to wait: 0.8 MB in all. [Waiting had been tried](sparing-turns.md#each-change), and had put a live write's p99 at 270 ms.
With one slow phone sending at a time, keepers answer sooner, so we tried again. Beside it we tried longer requests, of 16 or 20 ms in place of 10. One run for each figure, on `e1f529d` or just before it.

| | `ridgeback-wifi`, settled, s | Write with no backlog, p99, ms | `ridgeback`, settled | Its p99 | On ns-3, settled |
| --- | --- | --- | --- | --- | --- |
| Receipts carry the index | 25.1, 25.0 | 157, 117 | 19.3 | 198 | 25.7, 25.8, 25.6, 25.5 |
| Receipts wait | 24.0, 24.6 | 156, 115 | 18.8 | 241 | 25.5, 25.6, 24.5 |
| Longer requests | 24.9, 24.6 | 168, 159 | 18.3 | 222 | 25.2, 25.2 |
| Both | 24.0, 24.2 | 132, 136 | 18.4 | 214 | |

We took the first, which also deletes a rule. It costs about 40 ms at p99 on a channel with one queue for all, during the outboxes' few seconds. The last commit that carries is `3b36559`.
Longer requests gain a further 0.3 s or so on one access point. But in the pacer's model six slow access points on a busy host fell as low as 25% busy, at 13 ms, so we left them.

The plain channel idles for 2 to 3 s when the server's cores are slow, as its next request is late. A window of 33 ms in place of 23, on one access point only, settled `ridgeback` in 18.4 and 17.8 s.
But `ridgeback-wifi` took 24.7, 24.4 and 25.0 s, with a live write's p99 at 375, 170 and 695 ms. We left that too.

## Not built

| Idea | By arithmetic | Why not |
| --- | --- | --- |
| Keepers hold outlines in place of the backlog's index | 1.5 MB, about 0.9 s | A new kind of stored run. If the author is lost too, the gap could not be listed by patient. |
| A lexicon shared by the site's pages and outboxes | Up to 12% of pages and a third of outboxes, about 2.4 s | No page could be read without it, and it would sit in the clear on every phone. |
| Pages of 32,768 | 4.7% of pages, 0.6 s | Either offline charts get 14 minutes old, or routine airtime passes a third. |
| Stamping backlogs in groups, so that fewer live receipts carry an index | None | A third as many receipts would carry three times as much. |
| The `Hello` in the request's address | 0.1 s | One turn in eleven, for a second way to start a handshake. |
| Ending the hush only when the rebuild ends | 0.25 s | Idle phones would notice a second death later still. |
