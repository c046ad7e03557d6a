# The drill across many machines

One machine cannot show what a real power cut does to a flush, or what thousands of real sockets do to one server.
The fleet of 1,000 sites passed on 1,000 machines, at the second try. One site passed with 2,000 phones and 13 million events, and,
after more fixes, with 16,000 phones.

The machines were virtual, nearly all with one core, and their traffic went through tunnels that used their own cores. Processors differ by up to
a factor of two between machines, and each figure is from one run, so times from different runs say little about builds. The latest reports are in `bench/fleet/`.
The rest, failures included, are in its `earlier/` and `one-machine/` as of commit ede3112.

## Choices

**A clock instead of a director.** The drill skips time when every phone is calm, which takes someone who sees them all.
A fleet has a timetable instead: a fixed map from real seconds to the scenario's. Nobody waits, so a destroyed machine
blocks nothing, and a restarted one just looks at the clock. The price is that each phase's length is a guess. Ours
for settling was too short in five runs, which the reports show as `phones_unsettled`.

**Digests instead of the drill's judge.** That judge wants every write and the whole export in one process. We
considered having each phone's machine fetch the export, and did not build it: at 13 million lines, that is gigabytes
for each machine. A count and a rolling digest for each boot needs no exchange at all. It also checks less, and
[the manual](../docs/internals/testing.md#fleets) says what.

**History in turns.** At first every phone handed over a batch each second. Each receipt carries the index of all that
is not yet on three phones, so 180 writers multiplied the traffic: Ridgeback's server had 664,000 events and 3.0 GiB
after 67 s. With 30 batches a second across the site, it had all 1.2 million in 63 s, in 404 MiB. (Both were on a
busy shared machine.) Long runs by one author are kinder to the codec than a real day: 37 to 39 MB crossed the air,
where the drill on one machine measured 40.5 on a slightly earlier build.

## The fleet, at the first try

We asked for 1,000 machines and got 411. Every first server was destroyed in the same second, under load. Most sites have 50 phones, about 10,000 events and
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

**The largest run failed.** It put a fleet meant for 1,000 machines on 411, with the timetable
that had suited 100. We had not rehearsed that density, which was our mistake.

- 2,358 of the Ridgebacks' 3,600 phones had not settled by the lead-in, and one first server had taken little more than
  half of its history. Most rebuilds then moved 90 to 165 MB, not 40, presumably as uncompressed runs and outboxes in
  place of pages. So these times do not measure a Ridgeback. The four that ran out of time lacked 3,056,746 writes,
  and said that they were still rebuilding.
- The 80 lost writes were the last ones of eight phones at one small site, whose server said whole. They were still in
  their outboxes. That was [a fault in the product](#eighty-writes-that-stayed-in-outboxes).

The timetable was then measured. On one pinned core, a Ridgeback's first server needed 74 s of CPU for its history, which that run
gave 80 s on cores that also ran the tunnels. Its phones settled within 50 s more. Each crew of ten spent 30 s of CPU: nearly half on cutting pages down to a
ward, which is the product's own work, and 5 s on generating the whole site's workload. We left that, since a crew that generated only its own lines would
not share patients with the others. The plans now allow 200 s for the history and 200 s to settle. The lead-in, the run and the quiet spell did not change.

## The fleet on 1,000 machines

The same plan and seed ran on 0.2.0 (6ab6c79), first with 100 machines and then with 1,000, of which four had four cores.
[The manual](fleet.md) has the result. It broke no promise, and showed no new fault.

- Fifty machines were cut off for about a minute, from just before the first servers died. Ten were destroyed, with 698 phones lost in all, drawn losses included. Twenty lost their power.
- Four sites ended with five entries listed as gaps, and 585 writes went with their phones. The judge allows those only where the promises do.
- The slowest Ridgeback, at 41.6 s, was whole in 30 s and then lost its power, so its time runs to the end of its restart. Of the eight slowest small sites, seven
  had a machine that lost its power or was destroyed, and the other's server opened no term for 56 s, presumably because it was cut off.
- A Ridgeback's server had one core for itself, the emulated radio and the tunnel. Its rebuild time follows its CPU: 23 s at 14.9 s of CPU, and 33 s at 20.5.
- A small site's floor is a tenth of a second, so its ratio mostly measures the faults.

### How cost grew

| Machines | 10 | 100 | 1,000 |
| --- | --- | --- | --- |
| Build | a85127e | 6ab6c79 | 6ab6c79 |
| Phones on each shared machine | 73 | 55 | 55 |
| Length of the timetable, s | 315 | 590 | 590 |
| Machine-hours in it | 0.9 | 16 | 164 |
| Writes | 1.2 million | 3.6 million | 36.5 million |
| CPU of a small site's rebuild, s: median, worst | 1.0, 1.4 | 0.85, 3.9 | 0.81, 4.0 |
| CPU of a Ridgeback's rebuild, s | 18.0 | 13.4 at worst | 16.4 at the median, 20.5 at worst |
| A small site's rebuild at the median, s | 3.5 | 5.7 | 4.8 |
| Largest result file, KB | 29, plain | 10 | 11 |

Sites share nothing but machines, so each cost the same among a thousand as among nine, and the total grew in step with their number. What grew faster was the waiting.
A hundred machines started in 80 s. The thousand took 16 minutes to start and load, and a partition took 17 to 30 s to reach them all. So that run cost 550 core-hours, over three times its timetable.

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
| The same, with 1,500-byte packets (8 machines, 832f26d) | 17.9 s | 0.94 |

The emulation is the hardest of these, as it should be.

## One very large site

2,000 phones on 34 machines, 12.3 million events and a backlog of 0.7 million, with 600 writes a second. The server had
4 cores, and a link capped from outside at 200 Mbit/s. Four phones keep everything; the rest keep their custody and
the last quarter of an hour.

| Build | Result |
| --- | --- |
| a85127e | **Starved.** After 112 s it had 367,000 old entries, and had fetched almost none since its fifth second. Only live writes and outboxes moved. |
| e6ca141 | Whole in 55.4 s, 2.84 times the floor, with 196 s of CPU and 1,548 MiB. All 13,142,084 writes matched by digest. |
| 6ab6c79, on 52 machines | Whole in 50.0 s, with 145 s of CPU and 1,149 MiB. |
| bd9d7f1, on 122 other machines | Whole in 78.9 s, with 207 s of CPU. That was the machines: [on the same ones](#both-builds-on-the-same-machines) the later build is the quicker. |

The second run also had 280 s to settle, not 100; 1,177 phones had still not synced. Its first 25 s went on the
backlog. After that it took in 420,000 entries a second with all four cores busy, so the limit was CPU, not the link.

What these runs showed:

| Fault | How we knew | Fix |
| --- | --- | --- |
| Each grant looked through all transfers once for every transfer. | 40% of the server's thread, in a profile with 2,000 phones. | Once for each grant. It changes no behaviour, so its guard is `BenchmarkGrant`: 8 µs, where it was 8.8 ms. |
| A lane kept its last parcel, and with it a decoded page, after sending it. | The first server reached 14.5 GiB while taking the history. The next run reached 5.4, with other changes too. | `TestALaneLetsGoOfWhatItHasSent` |
| Indexes sent to keepers crowded out the rebuild. | The starved run: the server's thread was 80% busy, two fifths of that in `spreadCopies`. | Several changes between the two builds, among them c1a792e and 0903185. We did not find out which one mattered, so each has a test of its own in `internal/core/server`. None reproduces the starvation itself. |

## What gave way first: receipts, at 5,000 phones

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

## Up to 16,000 phones

Each run has 2.4 million events, of which 0.7 million are backlog, 600 writes a second, a server on 4 cores and a cap of 200 Mbit/s. *Stuck* writes were not in the export
when the run ended, while their phones were alive and waiting for receipts. The reports count them as lost.

| Phones | Build | Rebuild, s | Verdict |
| --- | --- | --- | --- |
| 5,000 | 6ab6c79 | 32.7 | Pass |
| 10,000 | 6ab6c79 | 34.0 | Pass |
| 16,000 | 31b5aa2 | | **Collapsed during enrolment.** We stopped it, so it has no report. |
| 16,000 | e63fd81 | 91.2 | **Fail**: 199 stuck |
| 16,000 | 11029ce | 61.9 | **Fail**: 2,796 stuck |
| 10,000 | 11029ce | 52.2 | **Fail**: 5,105 stuck |
| 10,000 | bd9d7f1 | 57.6 | Pass |
| 16,000 | bd9d7f1 | 71.8 | Pass |

The 10,000 look much slower than on 0.2.0. [Most of that](#both-builds-on-the-same-machines) was the machines.

**The passing runs showed two faults in their logs.** A whole site said `rebuilding` for a moment, since a reader could come between the end of a ledger job and the look over second stamps
(66242be). And the first server grew to 2.4 GiB, since each session kept its last batch of events. With that freed (9df4785), the same history took 1.1 GiB.

**The collapse** was three faults in a row, and our own fix for long rosters set it off. At about 10,000 enrolments the server opened a new term, as it now must.

1. The welcome gave every idle phone all the roster that it lacked, at once: memory went from 0.2 to 3.1 GiB. Phones heard nothing, and dialled again.
   Idle phones are now kept within 256 records (e63fd81). Pacing the welcome would also cover phones that come back together, but needs a new step in the handshake; we did not build it.
2. Old and new connections used all 20,000 open files, and the store could not open its own. Reading that code showed worse: a failed open counted as damage, so the server would have *discarded* an intact run.
   Reads now wait (42fd59a), and connections cannot take the last 256 files (5cee61a).
3. Each unanswered phone had seven connects under way. The server's machine sent 5.8 million SYN cookies in three minutes, and 1,600 phones of 13,600 were online, with the server nearly idle.
   Beyond 2,000 phones, a site now dials no more often than one of 2,000 (efa8e3b).

**The stuck receipts.** The profile showed the deciding thread 70% busy, with 47 of its 108 s spent visiting every phone to count copies. Lists of the phones that matter (11029ce) took a third off the rebuild,
and **we took that for the cure. It was not**, and 10,000 phones then failed too. A trace of the queues found the loop:

1. As a rebuild ends, the server compresses its backlog and counts it in 3,800 pieces, and stalls for a second or two.
2. Live receipts then carry up to 2,048 entries of index each. That is enough to be paced, in a window that the stall has shrunk to its least.
3. Over 500 of them shared the window with the keepers' index. Keepers fell further behind, so the next receipts were long too.

The allowance for carried index was in entries a second, whatever the channel was doing. A receipt now carries none while more than six messages of its lane are being paced (bd9d7f1).
0.2.0 has the same loop, and its runs did not fall into it. With the fix, a traced run (with the gentle window off) entered that state, and was out of it 17 s later.

### The next limit

- **The deciding thread.** At 16,000 phones it takes about 14,000 writes of backlog a second, against 35,000 at 5,000 on other machines. Choosing an outbox and planning a sync still visit every phone.
- **Routine copies.** Each of these phones wants the last quarter of an hour, so the traffic is phones times writes: about 150 MB/s for 10,000, on a link of 25. The link stayed full after each traced rebuild.
  Writes became safe, since they go first. Most phones of these runs had not finished a sync by the lead-in, though all had in one run of 0.2.0. We first blamed the way that the fleet
  counted them, and changed it (8b4c778). The counts stayed high. Settling 10,000 phones takes about all of its 100 s even on quick machines, where both builds left some.

## Both builds on the same machines

Two large runs of 0.3.0 were over half as slow again as 0.2.0's, each on machines of its own. So we held 14 machines of four cores and ran both builds on them in turn, once each.
All four runs passed, with every write matched by digest.

| Plan | Build | Rebuild, s | Server's CPU, s | Server's memory, MiB | Phones unsettled |
| --- | --- | --- | --- | --- | --- |
| `large` | 6ab6c79 (0.2.0) | 36.2 | 114 | 1,130 | 0 |
| | 65e2b2c | 31.2 | 95 | 1,197 | 0 |
| `phones-10000` | 6ab6c79 | 17.4 | 39 | 1,353 | 1,756 |
| | 65e2b2c | 20.5 | 49 | 939 | 49 |

The machines mattered far more than the build. With 10,000 phones the newer one was still 3 s slower, which one pair of runs cannot confirm. Its history began to come in later, and its outboxes came no quicker.
It unpacks only a few of those at once, but we did not test whether that is why. The two builds also count unsettled phones differently.

## Between the two tries, on one machine

These are over loopback, on 32 cores that other work kept busy. Their times
cannot be compared with those above.

| Plan | Build | Verdict | Rebuild |
| --- | --- | --- | --- |
| `fleet-100`: 5,260 phones in 100 shares, of which 2 were killed for good, 5 killed and restarted, and 10 frozen for 40 s | 410b595 | Pass, with no phone unsettled or waiting | Small sites: median 7.7 s, worst 50.2. Ridgebacks: 27.9 s, and 34.6 with its server killed midway |
| `large`: 2,000 phones and 13,142,084 writes, under `htb` at 200 Mbit/s for both directions together | e50b698 | Pass, with every write matched and no phone unsettled | 65.0 s, 3.3 times the floor, with 135 s of CPU and 1,173 MiB |

A killed process keeps what it had not flushed, so these do not test a power cut.

## The runs up to 0.4.0, in one table

Each row is one run, on virtual machines whose traffic went through tunnels. In every one, nothing was lost, duplicated, reordered or altered, and no claim was false.
Only `real-cap` ran on protocol 2, with shares; the others are of 0.3.0 or earlier. Times depend greatly on the machines, so rows cannot be compared: on over 100 others, and a slightly earlier build, `large` took 78.9 s and `phones-10000` 57.6.

| Plan | Build | Machines | Sites | Phones | Rebuild, s: median, p90, worst | Over the floor |
| --- | --- | --- | --- | --- | --- | --- |
| `sites-1000` | 0.2.0 | 1,000 | 20 Ridgebacks | 3,600 | 25.9, 32.5, 41.6 | 1.4, 1.7, 2.2 |
| | | | 980 small | 49,000 | 4.8, 39.3, 75.9 | 40, 372, 961 |
| `fleet-100` | bd9d7f1 | 100 | 2 Ridgebacks | 360 | 26.1 and 34.8 | 1.4 and 1.8 |
| | | | 98 small | 4,900 | 5.9, 33.8, 43.9 | 46, 422, 565 |
| `large`: 13.1 million events | 65e2b2c | 14 | 1 | 2,000 | 31.2 | 1.6 |
| `phones-5000`: 2.4 million | 0.2.0 | 52 | 1 | 5,000 | 32.7 | 9.4 |
| `phones-10000` | 65e2b2c | 14 | 1 | 10,000 | 20.5 | 5.8 |
| `phones-16000` | bd9d7f1 | 122 | 1 | 16,000 | 71.8 | 20 |
| `real-cap`: 20 Mbit/s each way, 10 ms round trip, 4 ms jitter, 0.5% loss, 1,500-byte packets | b6c8186 | 8 | 1 Ridgeback | 180 | 18.6 | 1.0 |

- **Faults.** Of the 1,000 machines, 10 were destroyed, 20 lost their power and 50 were cut off for a minute. Of the 100, it was 2, 5 and 10. Times include those waits, and a small site's floor is only 0.1 s.
- **Cores.** A server in a fleet has one core. A large site's has four, and a link capped at 200 Mbit/s. The 14 machines all had four.
- **Cost** grows in step with the sites. A small site's rebuild took 0.8 to 1.0 s of CPU at the median, on 10, 100 and 1,000 machines. The largest fleet's timetable is 164 machine-hours.
- **The next limit** is the server's one deciding thread, which took the backlog less than half as fast from 16,000 phones as from 5,000, on different machines. At those sizes the link also cannot keep every phone's
  copy fresh. The server needs an open file for each phone.

## Copies between phones

A fleet's phones could reach only their server, so no fleet could test that a copied write outlives its phone.

Their links to each other are now real sockets between the phones' machines. The alternative was the emulated radio, but that runs on the
server's machine: a fleet that destroys that machine would lose the air too. The cost is that copies take no airtime, so the drill remains the place to measure it.

A destroyed phone now owes its unbroken run of copied or safe writes, while its site has lost at most two phones. A site of over 250 phones is still compared by machine, and owes every local write.

| Plan, on one machine with 2 cores | Phones | Destroyed | Copied | Rescued | Lost |
| --- | --- | --- | --- | --- | --- |
| `copies` | 48 | 4 | 615 | 41 | 0 |
| `loopback` with 3 sites, twice | 150 | 2 | 1,166 and 1,165 | 15 | 0 |

In the second, no phone had settled by the lead-in. That is so with 0.6.0 too, on those cores.

The fleet became a program of its own at the same time, because no site needs it.

[Power cuts and 2,000 phones](separate-machines-0.7.0.md) has the runs of 0.7.0 across machines.
