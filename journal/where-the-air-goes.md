# Where the air goes in a rebuild, before 0.7.0's speed work

`ridgeback-wifi`, seed 8101, commit 71b4fec6. A scratch build of the drill logged every turn on the air and every message at the phones.
The machine was loaded, so the run settled in 27.4 s where a quiet one takes 25.8. The difference is idle air; trust the airtimes.

| Seconds | What fills the air | Airtime, s |
| --- | --- | --- |
| 0 to 3.0 | 180 handshakes of eleven turns each. The term opens at 2.4. | Slow phones 1.0, fast 0.8, copies between phones 0.9 |
| 3.0 to 10.0 | Outboxes, 2.7 MB; their index to keepers, 1.1 MB; receipts; the snapshot; 1.4 MB of pages | Slow phones 2.4, fast 3.6, idle 1.0 |
| 10.0 to 11.8 | The rest of the pages for the charts in use, 2 MB. Reading the sample then takes 1.1 s. | |
| 11.8 to 14.3 | The backlog's copies, 3.1 MB | |
| 14.3 to 27.0 | Older pages, at 1.68 MB/s | Each second: large turns 0.82, small 0.07, slow phones 0.07, idle 0.04 |

Three things were not known before.

- **The rush is slow because it is a rush.** With a hundred stations waiting, collisions add 46% to every turn, and each turn waits 150 ms for the others'. So every phone finishes near the end.
- **Phones go on copying to each other until they are welcomed.** That is the second that copying was known to cost.
- **A full turn carries 2.10 MB/s, not 2.28,** because a second phone is nearly always waiting to send its few symbols.

## Rooflines

| What must cross | Airtime, s |
| --- | --- |
| Handshakes, with few collisions | 1.2 |
| The backlog once, at a page's 21 bytes a write; its index to three keepers; its receipts | 0.7; 0.5; 0.3 |
| The last four hours, 2.1 MB, and a snapshot of 0.5 MB | 1.2 |
| The other pages, 23.9 MB | 10.5 |
| Live writes, their receipts and their copies | 15% of each second |

So the charts' bytes can be in by 4.6 s, and the sample read half a second later. The site can settle in 17 s. The targets of 4.5 and 18 s leave no room for waste.

## A primer for the coder: measured, and not built

The parts of one page of 16,384 events from the drill's generator, in kB:

| Index | Word list | Word counts | Word order | Spellings | Numbers | Shapes and listed values | In all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 59.0 | 4.8 | 1.9 | 146.3 | 52.1 | 63.3 | 15.2 | 342.5 |

A list of the site's words would save 1.4%. The tenth that a primer promises is real: the third and fourth pages of one block take 308 kB each. But that is word order, and the coder learns it by sorting
all the text together. So each page would have to be decoded along with two pages of primer, in a rebuild that already keeps a core busy. The primer would also be real notes, which every phone must keep readable for as long as any page needs it.
That breaks the promise that a lost phone tells little, for about 1.2 s.

## After the speed work: what chart reads cost the server

At commit b4741ba8 the charts in use still took 11 s, and the server's peak memory had risen from 255 to 389 MiB. Two runs of seed 8101 were profiled, on a loaded machine with the disks in memory.
Five new mechanisms were suspected, and none is the cause. Of the first run's 18.3 CPU-seconds:

| Work | CPU, s |
| --- | --- |
| Decoding and filing pages | 9.2 |
| Chart reads | 2.5 |
| Opening the backlog that holders carried | 0.75 |
| Suspect: folding stored summaries, which waits while a rebuild takes in history | 0 |
| Suspect: reading encrypted files, whose handles and keys are kept | 0.07 |
| Suspect: reading tables of contents | 0.02 |
| Suspect: late decoding of held pages | 0.13 |
| Suspect: weighing charts | 0.07 |

The live heap peaks at about 215 MiB while the sample is read. Four long charts hold 73 MB, page decoding 52, the snapshot 28, and the backlog's stamped entries 24. The collector's slack multiplies that by 1.7.
There is a second peak of about the same height at the end, when every worker decodes postponed pages. Both must fall before the process's peak does.

Three wastes were removed. The figures after are from one run, and those of memory are sampled.

| Change | Before | After |
| --- | --- | --- |
| A fold finds a patient's blood units through the postings. It used to sort every entry in memory by chart. | 0.57 and 0.77 CPU-s | 0.08 |
| The list of a chart's lent entries no longer keeps a copy of the whole chart. | 10.7 MB | 1.1 or less |
| The snapshot's charts are allocated at their length. | 28 MB | 18 |

**The drill's own figures did not improve.** The charts in use took 11.2 and 15.5 s before, and 11.3 after. Peak memory was 344 and 389 MiB, and then 387.
All chart reads took 2.5 and 3.1 CPU-seconds, and then 3.8. The machine's load had about doubled, and the server's whole CPU time rose from 18 to 24 s, so those totals cannot be compared.

The wait for the charts seems to be mostly for the air: 6 s into the rebuild only 2% of the history had been fetched, as handshakes and the backlog go first.
Not tried: fetching the last hours' pages ahead of the backlog, fewer workers for the postponed pages, and lending to a chart without copying it.
