# Sites unlike Ridgeback

Everything had been tuned on one channel, a few slow phones and custody. So some forty other scenarios were drilled. Unless a row
says otherwise: 60 phones, 300,000 events, 20 writes a second, 20 Mbit/s, and a floor of 4.7 s. These are single runs on a machine with a load
of 15 to 35, which is too noisy to judge a p99 within a factor of two. None broke a promise, before or after.

| Scenario | 0.2.0, s | After, s |
| --- | --- | --- |
| `far-annex`: 10 phones at 2 ms, 50 on a second channel at 120 ms; floor 3.2 s | 45.5 | 8.1, 10.8 |
| One channel at 300 ms | 11.7 | 9.3 |
| `mostly-slow`: 50 phones at 2 Mbit/s | 30.2 | 10.4, 11.8 |
| `slices-only`: no custody, and every phone keeps what it touched | 73.3 | 23.9, 25.3 |
| The same, but each keeps its ward | 68.6 | 12.4 |
| Links that keep being cut | [Apart](cut-links.md) | |

No fault showed with 4 or 10 phones, one phone making nine writes in ten, three giant charts, a new chart for every write, budgets of 0.8 MB,
30% loss, queues of 16 KB and 4 MB, a double failover, a four-hour outage or 300 writes a second.

## Far phones

The window compared every grant with the shortest round trip that any phone had shown. One near phone made the others' 120 ms look like a queue, so it
closed to 12 KB and stayed there.

Each phone's own shortest round trip is the obvious cure, and was not built. A phone that shook hands in the storm has only ever met
a queue, so each new one would allow the queue to grow by another 20 ms. Instead a phone counts as far only up to a distance that has been *proved*: grants were
late with the window at its smallest.

The first proof needed one such grant, and that was wrong twice. On a saturated 1 Mbit/s channel it proved 763 ms. In Ridgeback a stall of the host proved 61 ms, the window
went to 226 KB, and that run's write p99 was 355 ms. It now takes six in a row, within a quarter of each other, and three times the window's own airtime. The care has a price:
`far-annex` took 6.2 s with the first proof. It still spends seconds finding out, and the two channels share one window.

At 300 ms the window took 4 s to open. It now starts larger and grows faster on a long path. Growing by 75% a round trip overshot the window's test, with a queue of 112 ms, so it is 60%.

## Mostly slow phones

Slow means slower than typical, and here the typical phone was slow. The planner preferred phones that it had measured, so it found the fast ones only by luck: a second run took
13.9 s. Even then it asked each slow phone again, as their ratings were from before. Ratings are now refreshed, and while the typical speed is under 8 Mbit/s untried phones go first.
What remains is the slow phones' own outboxes, and a tail that is asked for before anything is known.

## Writes that never became safe

With no custody and only scoped phones, nobody keeps a page whole, so outboxes hold all of history. So do those of a site with two phones. In the ward case:

| Step | Rebuild, s | On the air, MB | Server CPU, s |
| --- | --- | --- | --- |
| 0.2.0 | 68.6 | 64.1 | 70 |
| No second receipt for a write that the phone reported as stamped. Each had carried most of every page's index | 19.8 | 16.7 | 32 |
| Stamped writes that are in pages wait until history is in | 12.4 | 13.2 | 19 |

The first step's build also had the change that sends scattered entries without what lies between them, which was not measured apart.

**Still slow.** Each slice, and each batch of resent writes, has its page's sheet read and written again: 30 of the 37 s of CPU in `slices-only`. That grows with phones times pages.
With bodies kept for only 24 hours, the ward case takes 17 to 21 s. Fetching several slices of a page at once would trade bytes for that time, and was not tried.

## What it cost elsewhere

Run side by side with 0.2.0. The later builds had other changes too.

| Scenario | 0.2.0, s | Write p99, ms | After, s | Write p99, ms |
| --- | --- | --- | --- | --- |
| `ridgeback` | 18.8, 19.0, 19.5 | 86, 86, 105 | 18.9, 19.0, 19.2 | 80, 87, 107 |
| `slow-channel` | 160.1 | 241 | 159.6 | 132 |
| `thin`, one after the other | 34.6 | 142 | 33.9 | 91 |

## Two losses of 0.2.0 that were not

- **`restart`** had seemed 0.4 s slower than 0.1.0. In three runs each, 0.1.0 took 4.71 to 4.86 s and 0.2.0 took 4.69 to 4.76.
- **`synthea`** does put 1.24 to 1.41 MB on the air, against 1.01 to 1.09. History is 0.6 MB of both. In 0.1.0 the term opened only by its timeout, at 1.5 s, so most phones had not yet connected, and the rebuild
  ended at 1.7 s. In 0.2.0 most are in by 0.9 s, and it ends at 1.3 to 1.4 s. So more handshakes seem to fall inside a shorter rebuild; they were not counted by kind.

## Room on the phones

Three copies would allow a history of a third of all budgets, yet writes stop becoming safe sooner. A phone keeps 15% of its budget to compact its log in, and a tenth of the rest
for receipts and new writes, which leaves 25.5%. In six small sites of 3 to 30 phones the limit came at 20 to 25%, and at 14% in a seventh whose pages were a tenth of a budget.
Giving up the tenth would reach 28%, which moves the day by a ninth and takes the room that new writes need. The slack stays.

The fault was that nothing said the day was coming. `status`, the console and a gauge now give history as a share of what the phones can keep, and warn from half. Those
six sites filled at 97 to 120% of that estimate, and the seventh at 68%.

A drill of a site that is past the limit holds its promises, but took five minutes to play a history that otherwise takes half a minute. One whose budgets were smaller than a page was given up.
