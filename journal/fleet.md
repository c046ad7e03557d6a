# The drill across many machines

One machine cannot show what a real power cut does to a flush, or what thousands of real sockets do to one server.
The aim was 1,000 machines. **We got 411**: a request for 850 more was refused, and of a later 304, 36 did not start.
The fleet of 1,000 sites ran on those. The machines were virtual, most with one core, and their traffic went through
tunnels that used their own cores. Each figure is from one run. The reports are in `bench/fleet/`.

That run failed. We found the cause and prepared a second, but **got no machines for it**: five requests in 75 minutes, for 204,
100, 10, 100 and 100, were all refused. So every run on separate machines is of an earlier build, and
[the later runs](#later-runs-on-one-machine) are on one.

## Choices

**A clock instead of a director.** The drill skips time when every phone is calm, which takes someone who sees them all.
A fleet has a timetable instead: a fixed map from real seconds to the scenario's. Nobody waits, so a destroyed machine
blocks nothing, and a restarted one just looks at the clock. The price is that each phase's length is a guess. Ours
for settling was too short in five runs, which the reports show as `phones_unsettled`.

**Digests instead of the drill's judge.** That judge wants every write and the whole export in one process. We
considered having each phone's machine fetch the export, and did not build it: at 13 million lines, that is gigabytes
for each machine. A count and a rolling digest for each boot needs no exchange at all. It also checks less, and
[the manual](../docs/fleet.md) says what.

**History in turns.** At first every phone handed over a batch each second. Each receipt carries the index of all that
is not yet on three phones, so 180 writers multiplied the traffic: Ridgeback's server had 664,000 events and 3.0 GiB
after 67 s. With 30 batches a second across the site, it had all 1.2 million in 63 s, in 404 MiB. (Both were on a
busy shared machine.) Long runs by one author are kinder to the codec than a real day: 37 to 39 MB crossed the air,
where the drill on one machine measured 40.5 on a slightly earlier build.

## The fleet

Every first server was destroyed in the same second, under load. Most sites have 50 phones, about 10,000 events and
their own drawn faults. The rest are full Ridgebacks, whose servers had machines to themselves.

| Machines | 10 | 100 | 411 |
| --- | --- | --- | --- |
| Build | a85127e | a85127e | 1138434 |
| Sites (Ridgebacks) | 9 (1) | 100 (2) | 1,000 (20) |
| Phones | 580 | 5,260 | 52,600 |
| Phones on each shared machine | 73 | 55 | 142 |
| Machines destroyed, power cut, partitioned | 1, 1, 0 | 2, 4, 10 | 5, 6, 20 |
| Writes in the surviving records | 1,223,003 | 3,528,153 | 36,406,567 |
| Duplicated, reordered, altered, false claims | 0 | 0 | 0 |
| Lost | 0 | 0 | **80**, at one site |
| Sites still rebuilding at the end | 0 | 0 | **4** Ridgebacks |
| Small sites, seconds: median, p99, worst | 3.5, 7.0, 7.0 | 4.5, 30.4, 30.4 | 10.4, 63.8, 86.4 |
| Small sites, over the floor: median, worst | 40, 84 | 37, 390 | 84, 1,087 |
| Ridgebacks, seconds | 20.0 | 22.0 and 28.3 | 53 to 103, and four unfinished |
| Ridgebacks, over the floor | 1.05 | 1.15 and 1.49 | 2.8 to 5.4, and four unfinished |
| Verdict | pass | pass | **fail** |

A small site's floor is about a tenth of a second, less than the time that a server listens before it opens a term, so
its ratio says little. The 28.3 s is a server that lost its power in mid-rebuild.

**The largest run failed, and was not repeated.** It put a fleet meant for 1,000 machines on 411, with the timetable
that had suited 100. We had not rehearsed that density, which was our mistake.

- 2,358 of the Ridgebacks' 3,600 phones had not settled by the lead-in, and one first server had taken little more than
  half of its history. Most rebuilds then moved 90 to 165 MB, not 40, presumably as uncompressed runs and outboxes in
  place of pages. So these times do not measure a Ridgeback. The four that ran out of time lacked 3,056,746 writes,
  and said that they were still rebuilding.
- The 80 lost writes were the last ones of eight phones at one small site, whose server said whole. They were still in
  their outboxes. That was [a fault in the product](#eighty-writes-that-stayed-in-outboxes).

### How cost grew

| Machines | 10 | 100 | 411 |
| --- | --- | --- | --- |
| Length of the timetable, s | 315 | 355 | 370 |
| Machine-hours in it | 0.9 | 9.9 | 42 |
| CPU of a small site's rebuild, s: median, worst | 1.0, 1.4 | 0.8, 2.2 | 1.1, 6.2 |
| CPU of a Ridgeback's rebuild, s | 18.0 | 18.4 at worst | 32 at the median, 77 at worst |
| Largest result file, KB | 29 | 26 | 24, under gzip |

Sites share nothing but machines, so a small one cost the same among a thousand as among nine. The Ridgebacks' rise goes with their
unsettled phones. What grew was waiting for machines to start: all the runs together cost 239 core-hours, and the five refusals
169 more.

## Eighty writes that stayed in outboxes

Our first guess was that those phones had been starved of CPU, since they shared machines with the Ridgeback that was furthest
behind. Six copies of the site had passed on one machine, which seemed to agree. **The guess was wrong.**

The result files already had the clue, in a number that the judge did not use for a living phone: how many of its writes had been
called safe. Nine of the 980 small sites ended with writes that were not safe, after 35 quiet seconds. All nine had drawn
both 64-entry pages and a 2 Mbit/s channel, which one site in nine does. Eight had passed only because their writes had reached the server.

The server paced a message only if it was over 12 KB. Pages of 64 entries are smaller, so when a rebuild ended, every phone that was due to
sync was sent all its new pages at once: 5 MB, or 55 s of that channel. Phones gave up on their silent links, and their redials
timed out in the same queue.

A replay with the exact seed did not show it, because there the phones synced during the lead-in and were not due again for 300 s. In the
fleet, that site's first server had still been rebuilding then. With a lead-in too short to sync in, it shows on one machine, with no starvation.

The fix (b67adb8) paces all but the tiniest messages of a sync. It costs a round trip for each small page.
`TestSmallPagesArePacedLikeLargeOnes` fails without it, with 788 KB sent before any phone has answered.

| `plans/small-pages.json` | Writes left in outboxes, and not in the export | Phones still waiting | Rebuild, s |
| --- | --- | --- | --- |
| fc839e3, just before the fix | 59 | 47 of 50 | 10.8 |
| 45ac9b1 | 0 | 0 | 10.6 |

We then replayed 54 of the thousand sites on one machine (43fd669), with their own seeds and the failed run's timetable: the nine, and every
other with those pages, that channel and a server on Wi-Fi. All passed, with no phone waiting.

A report now counts the phones that end with an unsafe write, describes the worst, and gives each machine's scheduling lag. That would have
told the two explanations apart at once.

## Is the emulated radio honest?

| Plain Ridgeback's link | Rebuild | Over the floor of 19.1 s |
| --- | --- | --- |
| The emulated radio: 20 Mbit/s shared, with loss, contention and 20 slow phones (10 machines) | 20.0 s | 1.05 |
| Linux `htb` at 20 Mbit/s, shared by both directions, 1,500-byte packets (one machine, `capped.sh`) | 18.4 s | 0.97 |
| The same, on a later build (e50b698) | 17.6 s | 0.93 |
| 20 Mbit/s each way, set from outside the server's machine, 60,000-byte packets (4 machines) | 15.9 s | 0.83 |

The emulation is the hardest of these, as it should be. We did not get ordinary packets and separate machines in
the same run.

## One very large site

2,000 phones on 34 machines, 12.3 million events and a backlog of 0.7 million, with 600 writes a second. The server had
4 cores, and a link capped from outside at 200 Mbit/s. Four phones keep everything; the rest keep their custody and
the last quarter of an hour.

| Build | Result |
| --- | --- |
| a85127e | **Starved.** After 112 s it had 367,000 old entries, and had fetched almost none since its fifth second. Only live writes and outboxes moved. |
| e6ca141 | Whole in 55.4 s, 2.84 times the floor, with 196 s of CPU and 1,548 MiB. All 13,142,084 writes matched by digest. |

The second run also had 280 s to settle, not 100; 1,177 phones had still not synced. Its first 25 s went on the
backlog. After that it took in 420,000 entries a second with all four cores busy, so the limit was CPU, not the link.

What these runs showed:

| Fault | How we knew | Fix |
| --- | --- | --- |
| Each grant looked through all transfers once for every transfer. | 40% of the server's thread, in a profile with 2,000 phones. | Once for each grant. It changes no behaviour, so it has no test of its own. |
| A lane kept its last parcel, and with it a decoded page, after sending it. | The first server reached 14.5 GiB while taking the history. The next run reached 5.4, with other changes too. | `TestALaneLetsGoOfWhatItHasSent` |
| Indexes sent to keepers crowded out the rebuild. | The starved run: the server's thread was 80% busy, two fifths of that in `spreadCopies`. | Several changes between the two builds, among them c1a792e and 0903185. We did not find out which one mattered. |

## What gave way first: receipts, between 2,000 and 5,000 phones

With 5,000 phones on 101 machines, 2.4 million events and the same 600 writes a second (e6ca141), enrolment, the
roster and the rebuild all held: the server said whole about 45 s after it started. Then it fell behind and stayed there.

- Its thread spent a third of all the server's CPU in `sendReceipts`, which visits every waiting phone at every step.
- On three machines that we looked at afterwards, all 147 phones had writes with no receipt, and some had had no receipt
  since the outage.
- The backlog was still not safe, and memory had climbed steadily to 5.8 GiB.
- 335 writes were not in the export, so **the run fails**, and its report counts them as lost. Those three machines
  account for 77 of them, and had 3,579 writes with no receipt in their outboxes. So we believe that they were waiting
  behind unanswered ones, but the digests cannot prove it.

We had guessed that the roster would give way first, and it did not. We then blamed a loop of long indexes, which was also wrong:
[the cause](receipts-at-scale.md) was the backlog's copies, all sent to three phones. `TestABacklogIsSharedAmongKeepers` holds the fix.

**This run has not been repeated on separate machines.** On one machine, 5,000 phones with 460,000 old events and no cap pass with the
fix (4fc68eb, whole in 40 s). But they also pass without it (5419887, 30 s, on a less busy machine), so that says nothing about the fix.
We did not try 10,000: the phones alone took 18 GB at 5,000.

So the next limit is not measured. The likeliest is the server's one deciding thread. With the fix, at 5,000 phones, it was 72 s of
the server's 244 s of CPU, and 28 s of that went on serving its queues of waiting phones.

## Later runs, on one machine

These are over loopback, on 32 cores that other work kept busy. They check the promises on a later build, and their times
cannot be compared with those above.

| Plan | Build | Verdict | Rebuild |
| --- | --- | --- | --- |
| `fleet-100`: 5,260 phones in 100 shares, of which 2 were killed for good, 5 killed and restarted, and 10 frozen for 40 s | 410b595 | Pass, with no phone unsettled or waiting | Small sites: median 7.7 s, worst 50.2. Ridgebacks: 27.9 s, and 34.6 with its server killed midway |
| `large`: 2,000 phones and 13,142,084 writes, under `htb` at 200 Mbit/s for both directions together | e50b698 | Pass, with every write matched and no phone unsettled | 65.0 s, 3.3 times the floor, with 135 s of CPU and 1,173 MiB |

A killed process keeps what it had not flushed, so these do not test a power cut.

**The timetable, measured this time.** On one pinned core, a Ridgeback's first server needed 74 s of CPU for its history, which the failed run
gave 80 s on cores that also ran the tunnels. Its phones settled within 50 s more. Each crew of ten spent 30 s of CPU: nearly half on cutting pages down to a
ward, which is the product's own work, and 5 s on generating the whole site's workload. We left that, since a crew that generated only its own lines would
not share patients with the others. Small sites at the failed run's density, 150 phones and 6 servers to a core, kept it 40% busy, and 64 of 600 phones had not
settled in 40 s. The fleets' plans now allow 200 s for the history and 200 s to settle. The lead-in, the run and the quiet spell are those of the failed run.
