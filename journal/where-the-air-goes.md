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
