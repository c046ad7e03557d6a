# Why the charts in use took 88 s on a long history

At 17 million events, with 168 terms and 1,200 enrolments, a rebuild gave the charts in use after 88 to 108 s. At 1.3 million it took 11. The snapshot was meant to make those the same.
Two readings of the code had not found why. A throwaway build that logged the bytes of each kind of message, and the reason for each refused read, did so in three runs.

| Cause | How we knew | Change | Its own gain |
| --- | --- | --- | --- |
| The roster was over 1 MiB, and each phone's report listed every term many times | No term opened for 4 to 15 s | Long rosters, reports and plans are deflated | The roster is 103 kB and a report 2.8 kB. The term opens at 2.3 s. |
| A chart that had been given was refused again | A read failed at 70 s, with "held back until their place is known" | Held-back entries count as not having come, so the snapshot lends them | This was most of the 88 s. It happens only while old pages come out of turn. |
| The snapshot had only the charts of the newest 16 pages, about eight hours | By reading. The drill's patients are never quiet for so long, so it was not the cause, as we had first guessed. | It has the charts on the phones' own list | A quiet patient's allergies no longer wait for their pages |

## A chart that was taken away

The link from one of a phone's boots to the one before is on the boot's first write. An old page that comes before the pages between is an island: nothing shows that its writes were made before that phone's later ones.
A rebuild holds such entries back, and a chart with any was refused. So to open one old chart, which fetches its pages first, could take away every long-stay patient's chart for minutes.
The drill's phones restart only twice. Real ones do so daily, and would have made this far worse.

| Option | Why, or why not |
| --- | --- |
| Fetch the pages with the links | Nothing says which they are |
| Have each volume of the directory vouch that it has no late stamp | It would also free old charts that are opened. But a later server can learn of an earlier stamp, and a chart would then be called caught up in the wrong order. |
| **Lend the held-back entries from the snapshot** | The snapshot already leaves out any chart that is out of order, and an early chart already says that older records may be missing |

An old chart that is not in use can still wait for a page that it is not in.

## The roster

Each retirement lists every term so far. A shorter record would have been a new format to store, and would need a new argument about revoked servers. Deflate finds the same repetition, for a dozen lines.
The roster on each phone's disk is as long as before.

## What bounds the rest

That run settled in 270 s, 1.07 times the floor, on four busy cores shared with the phones. It fetched 372 MB, which is 21.7 bytes an event.

| Air | Seconds |
| --- | --- |
| History and outboxes | 186 |
| Copies and receipts going down, and other small turns | 28 |
| The 20 slow phones' live writes | 23 |
| Idle | 34 |

Live work takes about a fifth of the air whatever the rebuild does. With no idle air these bytes would take 229 s, or 0.91 times the floor. So 0.75 needs a fifth fewer bytes, and not better scheduling.

## At 67 million events it was not enough

One judged run of the full size had all three changes, and a throwaway probe that read the board four times. It lost nothing, and settled in 1,063 s with the air idle for 195 of them.
With none idle it would take about 850 s, or 0.87 times the floor. The loop used 331 CPU-s. At 17 million a third of its time went on surveys, which visit every page.

The charts took 260 s. The oldest patient's chart was refused until the last page's essentials came, at 242 s. The other sampled charts then came within 3 s, which says little, as the drill reads the oldest first.
**We do not know why it was refused.** The standing said that nothing was held back, and the chart's count of missing records stayed the same from 54 s on. That fits a chart which is not in the snapshot,
with some positions that no volume covers. The run had no log of reasons, so that is a guess. The gain of the second change at 17 million was shown only by its test, and not by another drill.

The board lacked 64 of 505 patients. From reading: it folds the snapshot's charts, and then only 500 more in each step, taking first those that changed last. In a rebuild those are the oldest charts.

## A patient who dies in mid-rebuild

On one seed of three, Ridgeback's charts took 19 s where the others took 8 to 10, and 0.6.0 took 23. The log showed that the engine had the chart ready, and the API would not give it:
the patient had died during the rebuild, and only a patient in care had an early chart. One who left in the last four hours now has one too.

## The whole rebuild, measured for 0.7.0

`lifeboat drill bench/scenarios/long-mission.json` rebuilds 67 million events, with 1,200 enrolments. It takes 45 minutes and 80 GB of memory, with its disks in memory.
In one run on a loaded machine, every promise held and no write was lost.

| Measure | Now | Target |
| --- | --- | --- |
| Settled | 1,063 s, which is 1.09 times the floor | 0.75 times; [these bytes allow](../journal/charts-in-a-long-rebuild.md) about 0.87 |
| Charts in use | 260 s | 6 s |
| The board, with `?partial` | It lacked an eighth of the patients at 254 s, and said that charts were unread | 6 s |
| Peak memory | 976 MiB | 600 MiB |
| Every write to stamped; to safe, p99 | 0.7 s; 2.7 s | |

## The phones had no directory

The next run at 17 million had the log of reasons. It said that the rebuilding server's snapshot had no charts at all. We then listed what the prepared phones held: 1.5 MB of counts each, and no volume or snapshot.

A snapshot is now made from the list of charts in use, and a server's first list reads every chart. A real server makes that list when the site is small, and keeps it up. The drill grows months of history with no phones, and then
plays the last twelve hours in a few minutes, so its history had ended before any directory was sent. The change that was meant to help quiet patients had thus taken the directory out of the very drill that measured it.
We take that to be why the run at 67 million was slow too, but have not repeated that run.

| Option | Why, or why not |
| --- | --- |
| Send volumes while the list is being made | In ordinary use the snapshot would then come one sync later. A real site gains only a few minutes after an upgrade, when its phones still have the old directory. |
| Have the drill wait for the directory at the end of its history | Every phone would have a fresh snapshot, which is kinder than life |
| **Have the drill wait once, before it plays the last hours** | Snapshots then age and are renewed as they would be |

| One run each at 17 million, on a machine loaded five times over | Charts in use |
| --- | --- |
| With no directory | Not there at 33 s, with 815 of 1,165 pages' essentials still to come. We stopped the run. |
| With it | 15.9 s, of which 10 went on the outboxes |

Neither run was judged. This corrects the measurement, and makes no real site quicker.

The same log showed a limit that a real site could meet. The oldest patient had about 3,200 essential records after 24 weeks, and a snapshot left out any chart with over 4,096. At fifteen months that chart would have waited for every page.
The limit is now 16,384, and a long chart has a section to itself, so that a phone with too little room for it can still hold other sections. Its gain is shown only by its test.

We also suspected that a very long chart is refused because abridging drops some of its holes. That did happen, on a chart of 25,000 records, but the API then read it whole and gave it.
