# The drill across many machines

One machine cannot show what a real power cut does to a flush, or what thousands of real sockets do to one server.
The aim was 1,000 machines. **We got 411**: a request for 850 more was refused, and of a later 304, 36 did not start.
The fleet of 1,000 sites ran on those. The machines were virtual, most with one core, and their traffic went through
tunnels that used their own cores. Each figure is from one run. The reports are in `bench/fleet/`.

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
- The 80 lost writes were the last ones of eight phones at one small site, whose server said whole. We read those
  phones' disks afterwards: each had at least that many writes still in its outbox. They were not destroyed, but some had
  gone undelivered for over a minute, and **we do not know why**. Both machines of those phones also had phones of that
  furthest-behind Ridgeback, so they may have been starved of CPU or disk. Six copies of the site
  (`bench/fleet/scenarios/drawn-38.json`, with other seeds) passed on one machine.

All the runs together cost 239 core-hours. Much of that went on machines that were waiting for others to start.

## Is the emulated radio honest?

| Plain Ridgeback's link | Rebuild | Over the floor of 19.1 s |
| --- | --- | --- |
| The emulated radio: 20 Mbit/s shared, with loss, contention and 20 slow phones (10 machines) | 20.0 s | 1.05 |
| Linux `htb` at 20 Mbit/s, shared by both directions, 1,500-byte packets (one machine, `capped.sh`) | 18.4 s | 0.97 |
| 20 Mbit/s each way, set from outside the server's machine, 60,000-byte packets (4 machines) | 15.9 s | 0.83 |

The emulation is the hardest of the three, as it should be. We did not get ordinary packets and separate machines in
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

## The next limit: receipts, between 2,000 and 5,000 phones

With 5,000 phones on 101 machines, 2.4 million events and the same 600 writes a second (e6ca141), enrolment, the
roster and the rebuild all held: the server said whole about 45 s after it started. Then it fell behind and stayed there.

- Its thread spent a third of all the server's CPU in `sendReceipts`, which visits every waiting phone at every step.
- On three machines that we looked at afterwards, all 147 phones had writes with no receipt, and some had had no receipt
  since the outage.
- The backlog was still not safe, and memory had climbed steadily to 5.8 GiB.
- 335 writes were not in the export, so **the run fails**, and its report counts them as lost. Those three machines
  account for 77 of them, and had 3,579 writes with no receipt in their outboxes. So we believe that they were waiting
  behind unanswered ones, but the digests cannot prove it.

Our reading is a loop: receipts with long indexes go one at a time, the keepers lag, and so the indexes grow longer.
This is not fixed, and the run has not been repeated on a later build. We did not try 10,000. We had guessed that the
roster would give way first, and it did not.

Sites share nothing but machines. What bounds the sites on one is that a small server uses about 7% of one of these
cores even when it has little to do.
