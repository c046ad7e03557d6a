# Making the drill as hard as the field

The drill said that 0.3.0 rebuilds Ridgeback in 19 s. The same binary, as 180 real processes with the kernel's TCP
across ns-3's 802.11n, was whole in 31.0 s and settled in 34.7 s. Any work on the transfers would have been tuned
against the wrong channel, so the instrument came first. This page has the choices, the check against ns-3, and the
baseline. The ns-3 figures were measured before this work, and I did not repeat them.

## The channel

The old channel charged only for bytes. On Wi-Fi a 100-byte receipt costs a turn on the air, and so does its TCP
acknowledgement. A channel now has one of two media: the plain queue as it was, or a rotation of queues with a cost for
each turn. The costs are the ones that had been fitted to ns-3; I fitted nothing.

Three things were mine to choose:

- **A queue is a stream of bytes, not of messages.** What waits together shares packets, as in TCP. Otherwise a protocol
  that batches its small messages could show no gain.
- **A sender that had nothing queued waits 250 µs before its turn**, and that comes off its flight. Without it, the first of
  five messages written in a row would take an idle channel alone, and the count of turns would depend on Go's scheduler.
- **A station counts as awake while it receives**, since it acknowledges. Whether it dozes is decided once, when its
  queue stops being empty. Deciding at each turn would put it back to sleep while it waited behind others.

Ridgeback with no dozing. The ns-3 rows have one run each, but for the first, which has three.

| Whole; settled, in s | ns-3 | Drill, seed 7001 | Error | Drill, seed 1, on a busy machine |
| --- | --- | --- | --- | --- |
| As it is | 31.0; 34.7 | 29.1; 33.3 | −6%; −4% | 29.5; 33.3 |
| No slow phones | 25.5; 29.0 | 22.9; 26.6 | −10%; −8% | 23.1; 26.6 |
| No live writes | 26.4; 29.5 | 24.9; 28.1 | −6%; −5% | 25.1; 28.3 |
| Every write at p99: stamped; safe | 6.3 to 8.6; 33 to 34 | 7.0; 32.1 | | 7.0; 32.3 |

I had expected to need a harsher model, with the access point as one contender among the stations.
The first run was already within 6%, so I left it. It is still on the kind side in every row. One bulk
sender gets 18.2 Mbit/s by its formula, where ns-3 gives 17.1, so a protocol of long streams is flattered by about 6%.
Crowds of bulk senders, and slow phones among them, are flattered far more. Check such a protocol on ns-3 too.

## What is timed

- **No steering.** One phone in ten used to write nothing in the outage and 30% of everything after it, so that its writes
  timed the server alone. That also hid the wait behind a backlog. `write_p99_ms` still has its samples without them:
  1,329 of 1,807 writes in one run, since most outboxes are in after a few seconds.
- **No skipping.** Time was skipped once the backlog had stood still for 5 s, which a slow disk can cause. Now it is real
  until the backlog and every write of the rebuild is safe, or nothing has moved for 20 s. The report says how much was skipped.
- **Charts in use.** Reading all of some 500 charts over and over would load the two cores that are being timed. Going by
  positions alone would miss a chart that is served sooner from a snapshot, or one that is held and not shown. So positions give the
  time, one slow reader looks for charts that come sooner, and the 32 that came last are read to confirm.

## A whole mission

Above a billion events × phones the history never synced, so nothing released the copies of new writes. Phones now sync
at the end of a page about every four hours, or every two with shifts, through the product's ordinary sync.

| Site | Cores | Prepared in | Whole drill |
| --- | --- | --- | --- |
| `six-weeks` | 10 | 632 s | 1,015 s |
| `six-weeks-pockets` | 8 | 783 s | 1,124 s |

More cores would gain little. A sixteenth of six weeks took 41 s and 162 s of CPU on eight. Of that, 29 s was coding
pages, which each sync must wait for, and 14 s was the server's one thread. Syncing during the next round's writes
would hide both, but every phone would then be sent the unfinished page, so I did not try it.

A site whose phones are really full still crawls. The history of `judged-too-soon` took from two to twelve minutes, by the build.

## Shifts

A server that had run through six days of shifts was known to leave 45% of the history off the night shift's phones, and
the drill showed none missing. The guess, which I shared, was that the history's syncs were further apart than the absence
limit. I made them two-hourly, and nothing changed.

The cause was the hand-over. The history's server runs in the drill's process, and a real one then starts on its disk, one sync period
before the fault. A server knows only the duties that phones have reported in its term. So it took the day shift's pages for
uncopied, and gave them all to the night shift, with the radio's limits lifted. Now every phone reports to it first, and syncs nothing.

| Six days scaled down: 600,000 events, pages of 2,048, 6 MB a phone; all 70 night phones answer | Missing |
| --- | --- |
| At most 40 syncs (`8a6e0d8`) | 0 |
| Two-hourly syncs (`bf75193`) | 0 |
| And the absent phones report (`379814b`) | 46% |

## The judge

- **Sets of phones.** `pool.Recover(phones, losses)` is what some phones can bring back after any so many are lost. The
  rebuild's target, the losses and "safe has three copies" all come from it. A phone's own debt, which decides whether time may
  be skipped, is its part in what those who have come can recover.
- **Judged too soon.** The disks were read, and then a write became safe. Taking the flags first would not be enough: at a full site
  a copy can also move between two phones' reads. So the radio stops, the disks are read, and the flags are closed.
- **A clone of a phone with no disk.** Nothing was lost, so the judge never learnt that the phone might go by another name. The
  enrolment could also land on top of the clone.
- **A leniency that I found on the way.** What a phone had given the server counted as a copy on it, even once it was pruned. It no longer does.

80 drawn drills (seeds 1 to 80) kept every promise under the new judge.

## The baseline

Commit `8a6e0d8`: 0.3.0's transfers, on this instrument. It also has that hour's first fixes of other faults. A 32-core AMD EPYC ran four drills at a time, each
on its own 7 to 10 cores, with the server on two of those and every disk in memory. One run of seed 7001, unless a row has three (7001 to 7003). Times are
in seconds. Every run kept every promise.

| Scenario | Floor | Whole | Settled | Charts in use | Every write, p99: stamped; safe | No backlog, p99 ms | Server: CPU; MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ridgeback-wifi` | 19.1 | 30.0, 32.4, 30.4 | 34.0, 39.9, 34.3 | 14.9, 16.4, 15.4 | 7.3 to 7.6; 32.9, 39.0, 33.0 | 79, 972, 83 | 18 to 25; 227 to 260 |
| `ridgeback-wifi-no-doze` | 19.1 | 29.1, 29.5, 29.4 | 33.3, 33.4, 33.5 | 13.9, 14.2, 14.0 | 6.6 to 7.0; 32.1 to 32.3 | 127, 132, 171 | 19 to 24; 228 to 237 |
| `ridgeback-wifi-deep-doze` | 19.1 | 41.3 | 46.4 | 26.3 | 15.2; 44.7 | 377 | 18.6; 243 |
| `ridgeback` | 19.1 | 18.9 | 21.9 | 8.6 | 3.8; 21.2 | 90 | 18.9; 232 |
| `ridgeback-sd-card` | 19.1 | 50.8 | 91.7 | 21.9 | 15.7; 89.5 | 1,827 | 22.1; 290 |
| `no-limit` | | 4.4 | 6.5 | 4.3 | 1.8; 6.3 | 105 | 8.3; 326 |
| `slices-only` | 4.7 | 44.7 | 58.7 | 37.7 | 3.1; 58.0 | 105 | 68; 197 |
| `slices-120-phones` | 4.6 | 54.8 | 64.6 | 49.9 | 2.3; 63.6 | 54 | 90; 225 |
| `six-access-points` | 3.5 | 16.7 | 21.4 | 8.2 | 4.9; 21.1 | 96 | 4.6; 119 |
| `one-access-point` | 3.5 | 3.3 | 4.5 | 3.3 | 3.0; 4.4 | 54 | 2.0; 122 |
| `far-annex` | 3.1 | 10.2 | 11.5 | 6.2 | 5.1; 11.2 | 159 | 4.8; 147 |
| `mostly-slow` | 4.7 | 11.0 | 12.2 | 8.8 | 6.8; 11.8 | 85 | 5.0; 124 |

The whole missions need the history above, so they are of commit `bf75193`, which has the same transfers. One run each, of seed 1.

| Scenario | Phones open | Floor | Whole | Settled | Charts in use | Every write, p99: stamped; safe | Server: CPU; MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `six-weeks` | 180 | 247 | 291 | 295 | 62.7 | 3.1; 291 | 186; 932 |
| `six-weeks-pockets` | 37 | 231 | 241 | 241 | 60.3 | 2.0; 240 | 152; 799 |

The second row is from before the absent phones reported, so its night shift held the whole history. It times the transfers
rightly, and says nothing true about what custody of whole pages leaves missing. It has not been run again.

The holder that fades was measured on the busy machine, with commit `8a6e0d8`. Cut off, the rebuild took 5.3 and 6.0 s. Faded, it took 5.1 and 5.0 s
at 0.05 Mbit/s, 22.7 s at 0.1, 5.3 s at 0.2 and 9.4 s at 0.4. The scenario uses 0.1. With one run at each of the last three rates, I cannot
tell the rate's effect from the luck of what the phone was sending, so use several seeds. My first version had outboxes, which
the cut-off phone then kept for ever, so that its rebuild had no end.

Where the air went until `ridgeback-wifi-no-doze` had settled (seed 1, busy machine, 33.1 s):

| Seconds; turns | Small | Large | Slow phones |
| --- | --- | --- | --- |
| Up | 1.7; 6,300 | 17.6; 4,523 | 4.1; 976 |
| Down | 2.0; 7,349 | 4.5; 1,896 | 2.6; 840 |

It was idle for 0.6 s. Slow phones took a fifth of the air for 0.6 MB of 45.
