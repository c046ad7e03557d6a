# What an open app costs, and how large it is

The aims, at 60 writes a second, were a tenth of the 4.4 GB an hour that 0.3.0 was seen to write, and half of its 14% of a core. The download had reached its limit.
Every figure is one run, in Chromium 156, on a 32-core machine at load averages of 50 to 150.

## The earlier figure was wrong

We had published 371 MB an hour, from 240 or 300 s. A save of the filed charts came about every five minutes, so such a run has one or none. The same build (0.4.0)
gave 249 MB over 240 s among 14 phones, and 691 over 720 s among 22. We had also inferred that the rest was the engine's small transactions. A count of the
browser's writes every 20 s showed otherwise: among 22 phones most such spells wrote 0.1 to 0.5 MB, and two saves with their aftermath made nine tenths of 127 MB.
One save put 5.2 MB in 697 records, and 38 MB reached the disk at once. LevelDB's undo log and compaction are the likely cause; that was not traced.

`closed.js` now runs for 1,700 s unless told otherwise.

| `closed.js`, 1,217,000 events from seed 5, 720 s | Among 4 phones | Among 22 |
| --- | --- | --- |
| 0.3.0 | 3,410 MB an hour; 14.4% | 3,274; 10.5% |
| 0.4.0 | 782; 12.6% | 691; 8.4% |
| The changes for CPU, below | 764; 8.5% | 698; 5.6% |
| And rarer saves, run later | 375; 9.1% | 354; 6.3% |
| The same build for 900 s, on 640,000 events from seed 1 | 716; 10.2% | 756; 7.7% |

From the first of those two rows I reckoned on about 300 MB an hour among 22 phones. The second, long enough to hold a save, shows that to be wrong, and why was not found.
So **the aim of 440 MB is missed, and rarer saves have shown no certain gain.** The aim of 7% is met in two runs of three among 22 phones, and in none among 4.

## CPU

An idle app, with no write anywhere, took 3.1 to 3.4% of a core. A profile of the worker and the page had no one peak.

| In a minute, among 14 phones | Was | Change |
| --- | --- | --- |
| Folding lines again | 690 ms | Absent fields are not parsed for, and a date is not first tried as a number. |
| Drawing the board, over half of it formatting times | 590 ms | Each minute's text is remembered. |
| Encoding, passing and parsing the board | about 600 ms | Its rows count their alerts, and do not carry them. |
| Four turns of work a second, each with a new message channel | not separated | One channel. One turn a second while the charts are current and nobody has touched the screen for 15 s. |
| Looking at the app's own files every 5 s | not separated | Every 30 s while all is well. |
| IndexedDB requests | | Half were deletions of rows that had never existed. |

The changes were timed in two groups, not singly. Among 4 phones those to the page and the board took 12.7% to 10.2%, side by side over 300 s. The fold's and the store's then gave the rest of the table's gain.

The price is that a board which nobody is touching shows news up to 0.75 s later, and that the loss of the app's files is noticed in 30 s.

What is left among 4 phones is being a keeper of nearly every write: four strict transactions a second, each with a signature to check. Holding acknowledgements back would
cut that, and make every write wait longer to be safe. It was not built, as a site with 60 writes a second has far more than four phones.

## Saves

While the app is in sight it now saves at a quarter of the rate, which at this load means when 50,000 entries have been filed: every 14 minutes. That bound on what must be
filed again after a sudden end was there already, but is now reached. Out of sight, or with no server, it saves as before.

A save rewrites every chart that has gained a record, for about a fifteenth of new bytes by my estimate. Keeping the unsaved entries in one record does not help: by that arithmetic,
flushing each chart when it has grown by an eighth writes 11 KB a second, against 16. Giving each frame of a chart its own key would, and is the next step. It changes the stored layout, and was not built.

## Opening and writing

Earlier runs had called a store full at 13.5 MB, and the budget has since become 64. These have 3,979,000 events (seed 7) among eight phones, so that the app holds shares: 36 MB of
records, and 62 to 66 MB in all. That is short of the engine's 53 MB. The slowing had often come out under four times, so `slow.js` now lengthens its pause until it is at least that.

| Phone | Slowed | Open: median (worst of 10) | Chart: median (worst of 20) | Write at 60 a second: median, p90 (worst of 80) |
| --- | --- | --- | --- | --- |
| One ward | 3.2 | 1,378 (1,539) ms | 52 (152) ms | 51, 83 (120) ms |
| One ward | 5.5 | 2,260 (2,702) | 117 (343) | 75, 100 (198) |
| Every ward | 4.7 | 2,244 (2,489) | 126 (360) | 71, 104 (212) |

No run was slowed exactly four times. In proportion, the medians of opening would be 1.7, 1.6 and 1.9 s, and nine writes in ten would take about 100 ms or less. The slowest writes miss.

## Rebuilding from browsers

`rebuild.js`: 640,000 events on twenty holders, on loopback. Seconds from the server's start until its fingerprint was the old one, in three rebuilds of one site:

| Browsers | Command-line phones |
| --- | --- |
| 3.8, 4.0, 3.9 | 11.7, 7.2, 4.5 |

So browsers are no slower. The two ran at different moments of a heavy load, and why the command line's first two were slow was not looked into.

## Size

The limit counted only the module. With the scripts, which were sent as they are, the whole app had passed 3 MB.

| Change | Module, compressed |
| --- | --- |
| 0.4.0 | 2.90 MB |
| No East Asian character sets | 2.60 |
| And Brotli's quality 11, not 9 | 2.26 |

Half of the module is data, and its largest needless part was the tables that the QR decoder's initialisers refer to, so the linker keeps them. The build now gives the compiler an overlay
in which that decoder imports a stand-in. `piglig/go-qr` has no such tables, but by its own account corrects no perspective, which a hand-held camera needs. A decoder in JavaScript would have made the build need npm.
Quality 11 takes about 45 s longer, so an unchanged module is not compressed again. The scripts now cross the air compressed too.

Of the code, compressed, the runtime is 250 KB, the fold 124, zstd 136, CBOR 83 and the codec 76. Only `slog`, at 22 KB, could plainly go.
