# Counting memory

**The problem.** Five kinds of unusual traffic took a server past 1 GiB ([S57](bugs/S57-replacement-runs-out-of-memory.md), [S58](bugs/S58-one-read-exhausts-a-server.md)), and an ordinary rebuild with 180 apps took 846 to 1,001 MiB.

All the figures here are the peak of a real server's resident memory, in MiB, with `GOMAXPROCS=2`. Each is from one run, on a machine whose load was twice its cores or more, so no time is given.

## What held it

Heap profiles were written whenever the live heap grew by 5%.

| Case | Live | Held by |
| --- | --- | --- |
| Ridgeback's rebuild | 330 to 410 | The snapshot from the phones, 115. Each link's model for posts, 30 in all. Folds and pages that were being decoded. |
| Its first server | 400 | The snapshot that it was making, 130 |
| 60,000 writes on 32 new charts each | 640 | The open term's counts and postings, 210. One layout, 185. The coder and the checkpoint's counts. |
| 200,000 orders | 490 | The orders, 190, and their records, 220. The ledger had weighed the chart at 137. |

The rest of each peak was garbage: the collector let the heap reach 1.7 times what was live, unless a large read was under way.

## The choices

**Garbage.** The server is now frugal all the time. Up to 640 MiB nothing changes. Beyond that it allows 128 MiB of garbage, and two thirds of whatever is live beyond 640.
A fixed quarter of the live heap was the first idea. The runtime's own 60 MiB would come out of that, and a site of 2,000 phones would collect three times as often for no gain.
To go by the machine's memory would spare a large machine the cost, but a process cannot see every limit that it runs under.

**The snapshot** is kept as canonical bytes, and a chart is decoded when it is lent. That took it from 115 to 57. The other way was to read each chart twice, and sign each section as it filled. That helps only the server that makes it, and doubles a job that is already slow.

With both, the rebuild after a 45 s outage went from 806 to 654, and to 650 with all the other changes. It took 76 s before and after. The first server went from 744 to about 400.

**Names.** To make each table of names cheaper would gain a factor of two. To end a term at 80,000 charts bounds every one of them at once: the page, the volume, the counts and the term's own.
It cannot help a history that an earlier release took. Those pages are weighed by their tables of contents, worked on one at a time, and counted one by one.

**Folds.** A fold's cost depends on kinds, which the ledger does not know. In a test of 34 shapes, a record took from 0.8 kB as a note to 3.3 kB as an order, and 4.7 as a transfusion with its own bag. Each weighed 0.5 kB for each chart that it was on.
So a reader asks for room twice: for the entries before it reads them, and for the state before it folds them. To give the abridger the true weights was rejected, since the board would then cut a long stay's doses three times sooner.

**Crowds.** Rows and verdicts that name up to 64 charts are as they were, so ordinary answers and stored indexes do not change. A test compares the list of a crowd with the list that is made one chart at a time.

## Results

| Case | Before | After |
| --- | --- | --- |
| 4,000 bags of one donation | 2,400, on 0.8.0 | 128 |
| 40,000, with an app connected | | 423, and 554 in a FHIR export |
| 8,000 patients, each split from the last | | 430 |
| 1.9 million names: first server, and replacement | 1,451, and killed | 335 and 388 |
| 9.6 million | | 671 and 494 |
| One million names of 240 random bytes | | 678 and 673 |
| 1.9 million that 0.8.0 had taken: the replacement, and while it writes an archive | | 823 and 980 |
| 20,000 merges in a chain, and 50,000 transfusions of one patient | 667 and 660, on 0.8.0 | 667 and 666 |
| 640,000 patients in care, in a FHIR export | over 2,500 | 762 |
| The end of a chart of 200,000 orders | 805 | 332 |
| Four reports of 200,000 patients | 1,900, on 0.8.0 | 689, with two told to try again |
| Held photos: list, and accept | 1,000 and 1,600 for 880, on 0.8.0 | 211 and 610 for 700 |

## Wrong guesses

- The rows looked like the only thing that was quadratic in a donation. The list of charts in use was too, but no script had connected an app.
- Exports said that their memory does not grow with the history. It grew with the charts of one page.
- Bounding the charts that an archive sums up was not enough, since each sum kept an entry ([N4104](bugs/N4104-each-fingerprint-keeps-an-entry.md)).
- A replacement of an old, crowded history peaked in the scrub, and not in the rebuild ([N4102](bugs/N4102-scrubs-pile-up.md)).

## What is left

- There is still no single budget. The API's lanes, the jobs and the links each have a bound, and if all were full at once they would pass 1 GiB.
- Each chart takes 12 bytes for each volume that names it, and each patient in care about 500. So a million patients in care would fill a small server.
- The pages of earlier releases are not made smaller. With 3.2 million names in them, a replacement took 948, and 1,141 during an export, before the last two changes.
- [N4100](bugs/N4100-each-recipient-reads-the-whole-donation.md) and [N4103](bugs/N4103-checking-an-archive-keeps-every-chart.md).
- Two more drills were starved of processor time. In both, the first server died before its first snapshot had reached the phones, and the rebuild then crawled. They stayed under 660, but show nothing else.
