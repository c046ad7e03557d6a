# Ridgeback at the nurse's screen, with everything together

**The targets are missed.** Times here are single runs on a machine with 60 to 290 runnable threads on 32 cores, where the drill got 4 to 7 of its 12. So they are too long, by an unknown part. Bytes, counts and the server's CPU seconds depend on that far less. [Later lists need no snapshot](a-list-that-follows-the-last.md).

## The problem

The relay, the early list and catching up by chart had each been tried on a small site. Together at full size, the first list came after 48 to 91 s, and the rebuild all but stopped: 29% was back after two minutes.

## Two sites

| | `ridgeback-wifi` | `ridgeback-in-order` |
| --- | --- | --- |
| Lines on the list; on the early one | 7,951; 3,892 | 1,489; 839 |
| Patients in use | 3,537, about 860 for each ward | About 540 |
| The directory and its snapshot | 4.5 MB | Under 2 MB |

The first plays its history in batches, a phone at a time. So care is stamped after the discharge that it came before, and most patients who have left may be back. The list is right to keep them. It is still the headline, and the second is reported beside it.

## Where the time went, and what each change gains

The runs had an outage of 45 s in place of 20 minutes, since the hops of the whole one took over nine minutes here.

| Bottleneck | How it showed | Change | By itself |
| --- | --- | --- | --- |
| Subscriptions | 16 kB a phone, and 3.2 MB in the first 10 s | Topics are packed: see [the relay](one-relay.md) | 0.5 MB |
| Charts that forms open | 15 a second, each read with every old page and folded twice: 16 of the server's 54 CPU seconds | A phone that has the chart is answered from the snapshot, and with no fold if it lacks only news | The folds: from 3.4 CPU seconds in 10 to 0.3–1.0 |
| The first list's share of the cores | 3.6 CPU seconds took 17 s, beside those charts, the board and the old pages | Those wait for it | 2.1 s on the second site. The first was not timed apart. |
| Sending that list | 40 kB to each phone, or 7 MB, and each was deflated afresh | The server borrows the list that its phones have. Changes are packed once for all. | 0.5 MB goes up. On the second site, lists took 0.9 MB in the 10 s in which all were served. |
| The next ordinary list | By arithmetic, 35 kB to each phone for the used blood | It is sent as changes from the last ordinary one | Only a unit test shows it |
| [An old snapshot](bugs/N2001-an-old-snapshot-is-taken.md) | 35 pages after it, and not 4 | A fresh one is awaited | The list at 91 s in the run that met it |
| Recent pages that the snapshot covers | With a history of minutes, the list waited for every page's essentials | They follow the pages that it does not cover | Those pages: from 21.8 s to 3.3. The second run had a fresher snapshot too. |
| The fold of a stay with wrong clocks | A tenth of the server's CPU, half of it a search in a loop | A set, and one score for each order | Not timed apart |
| An early chart's tally | A span for each dose: 110 kB a second | It is joined to what the phone has | Only a unit test shows it |
| News after each list | 70 kB a second, of care that posts had shown | An early list is asked for every 8 s, not 4 | Half of that, by arithmetic. Not measured. |

With four real apps, 20 writers and 1.2M events on 20 Mbit/s, doubt of doses ended after 34.7 and 31.7 s before these changes, and after 6.8 s with them, in a run with an outage of 20 s.
**A second run with them, with the usual 60 s, took 51 s.** Its server got half a core, and its one page after the snapshot came at 41 s. In that time 70% of its CPU was the loop working out `order.Index.Order` again, for `standing`.
The ledger also decodes a hurried page's ordinary bodies after every other hurried page's essentials, which may be why that page was last. Neither is mended, so the gain of that table's page order is not shown to last.

## What it came to

| Seconds from the start | First list | No phone gravely wrong but one | All 180 right | Board, blood and report | History back |
| --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi`, as first built | 48 | Not by 71 | Not by 71 | Not by 71 | 26% at 71 |
| `ridgeback-wifi`, before the old snapshot was mended | 91 | Not by 130 | Not by 130 | | 81% at 130 |
| `ridgeback-in-order`, with all but the last two changes | 26 | 49 | 57, for 30 s | 46 | 24% at 90 |
| The same with all, when the drill got under 4 cores | Not by 110 | | | | 16% at 110 |

No run was taken to its verdict, so there is no `rebuild_seen_p99_ms`, `protected_p99_ms` or `settled_s`. Phones were over 3 s behind for long spells, so promise 13 did not hold in them.
**The history is starved.** Once apps have their list, old pages get about 200 kB a second of a channel that is 90% full.

In the last run the air was half idle, and the snapshot never came. That was not traced. A guess is that starved phones were taken for slow or stalled, whose upload of a directory is given up and begun again.

## The roofline

One kB to or from every phone takes 0.15 s of the air, over half of it for the 20 slow ones. The phones' ordinary traffic goes on in a rebuild: copies and receipts 80 to 120 kB a second, posts 60, charts and news 60 or more, and the calls for each dose. Before any history moves, that is about half of the air.

| What care waits for | `ridgeback-wifi` | `ridgeback-in-order` |
| --- | --- | --- |
| Handshakes, subscriptions and what each phone carries: about 12 kB each | 1.8 s of air | 1.6 |
| The backlog of 20 minutes, 2.6 MB | 1.5 | 1.5 |
| The snapshot, and the pages after it | 3.0 | 1.3 |
| The list, the outline, and the care of the tenth that was closed | 2.5 | 1.8 |
| Those, in half of the air | 18 s | 12 |
| Making the list, which needs all but the last row | 3.6 | 2 |
| **`care_ready_s` with this design** | **21** | **14** |

These are by arithmetic from the bytes above. The studies' floor of 7 s had 570 charts and the whole channel. Likewise the history's 26 MB take 14 s of air, which in half of it puts `settled_s` at 40 s or more with every screen open. `board_s` follows the list by the fold of the charts in use, which is 4 to 11 CPU seconds.

## Designs

| Design | Result |
| --- | --- |
| 0.8.0's: a list after the whole history | The list at about 55 s, with no apps on the air |
| An early list, sent whole, as first built | On the first site the list at 48 s, and 96 phones still wrong at 71 s |
| The same with the changes above | See above |
| The borrowed list in place of the snapshot | Not built. Its tallies plus the backlog are exact, and need no old page. But any chart with a move, a triage or a transfusion must be judged, and after 20 minutes that is most busy ones. |
| An app keeps its hub's word until the list comes | Not built. Nine phones in ten would then never doubt, which is what staff would notice most. The tenth that opens late would still set `care_ready_s`. **Try this next,** with hubs catching that tenth up as they do in an outage. |

## The drill

| Fault or cost | Change |
| --- | --- |
| A step waited for a moment when no phone was taking any line, even a later one. On a busy machine that was 207 s. | It waits only for earlier lines. |
| Reading the phones' disks before a start took 22 s, which their timers saw. They gave up on their hub, and the term opened after 16 s. | The timers are held, as the calendar already was. |
| Each new stamp sorted a whole long chart, and each post on a chart with a hole read it again: 28% of a hop's CPU | Only the end is merged. Real apps gain that too. It left the profile's top. |

A kept site reaches its first fault in about 70 s. **A site is still not kept as it is just before the replacement starts.** Posts, links and subscriptions are only in memory, so such a site would start like one whose phones had all restarted. Spreading now makes the outage's hops most of a run.

## The judges

| Judge | Planted fault | Result |
| --- | --- | --- |
| The simulator, on promise 13 | A server that passes on nothing; a hub that bridges nothing; a waiting write that is not copied | Each is caught |
| The simulator, on the early list | Three, in `earlylists_test.go` | Each is caught |
| The independent check, on the early board and stock | A build whose early fold forgets the snapshot's names | Caught: a quiet patient and a unit were missing. The true build passed 290 reads. |
| The independent check, on promise 13 | Late records, in the judge's own test | Caught. No faulty build was tried. |

## Wrong guesses

- That the list's size was the first bottleneck. It was the fourth.
- That a smaller site with a narrower channel would stand for Ridgeback. With 48 phones on 7 Mbit/s, subscriptions alone filled the air, since each phone's is as large as ever.
- That the snapshot was missing where no early list came. It was there, and its pages were last in the queue.

## Left

- Nothing here was timed on an idle machine, or in turn against the marked commit.
- An early list drops the used blood, so the first ordinary one has each app fold about 4,000 units again on the first site. That is by reading the code.
- With a history of minutes, 247 of 348 lines were still being gathered 9 s after the last page had come, and some for 17 s. Each list judges only 64 of those again.
- `two-days-dark`, `six-weeks-grown`, `six-weeks-pockets`, Ridgeback with no native phones, and 67M events were not run with apps.
