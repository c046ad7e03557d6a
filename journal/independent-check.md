# Checking the promises from outside

## The problem

The simulator runs the product's deciding code, and the drill its engine. Whatever their authors took for granted, both take for
granted too. And neither can tell whether a byte reached a disk: a killed process leaves the page cache as it was. So `check/` was
written from the manual, against the binary alone. The product's durability code was read only after the judge was written.

## Choices

**A record, then a judge.** Clients only write down what they sent and heard. The same judge then serves one machine, loop devices
and separate machines, and a failed run can be judged again without being run again.

**Look at the disks before they are mended.** Lifeboat repairs itself so well that the final history hides most faults. With *safe*
cut to one copy, the final history lacked 316 writes; counting copies
straight after a crash showed 3,399. With no fsync, all 609 stamped writes were missing from the server's disk.

**Two tests of "nothing hidden".** One holds `whole` to its `as_of`, and needs clocks that agree. The other needs none: positions are
dense, so whoever shows one must show or list all below it. Only the first caught the frozen server, below.

**Power cuts on loop devices.** Separate machines could not be had at first, so this came before the run on them, below. A copy of a mounted ext4 image has what the file system sent to its device and no more, which
is what a cut leaves. It tears no sector, and an fsync that has begun always ends.

## What it found

1. **A false `whole`, after a freeze.** The server took any message from a phone with no declared backlog as proof that the phone had nothing
   unsent *now*. After SIGSTOP and SIGCONT it read pings that had waited in the socket, from phones that had long since hung up and written
   offline. For a moment it said "whole as of now" without writes over 6 s old: 326 breaches in the first full run. The simulator had passed
   it because it allowed `as_of` 8 s of grace; the checker allows 250 ms. A message that ends a silence is now taken to be as old as that silence
   (`server/lull.go`). The price is an `as_of` that is early by about one ping period on an idle link. Putting the phone's own time in each message would
   also cover a steady delay, which this does not, but costs bytes on every message; it was not built.
2. **`verify` failed after an ordinary power cut.** Shelf files are renamed into place unsynced, and came back empty: 2 of the first 17 checks.
   The server coped, but an operator would have been told that the disk was damaged. An empty one now counts as an unfinished write. Syncing them was not
   tried, as they are a cache. One that is cut off halfway would still be reported.

Reading the code beside what it relies on found three more:

- A clock that was once fast leaves the site's time fast. In a test, 3 hours ahead for 3 s left `as_of` 2 h 59 min in the future ten minutes after the clock was put right, and it outlived the server.
- The manual said that a clock a year wrong does no harm. At `init`, one that is over a month fast makes every leaf not yet valid. The manual now says so.
- When a browser closes an IndexedDB connection by itself, later transactions throw, and the store does not reopen. Nothing is confirmed until the page is reloaded. This was not reproduced.

## The checker's own mistakes

Two of the three failures in the first run were the checker's. It demanded that the first of two final exports hold writes made after it. And it
used one secret text for two shut-out phones, the second of which had rightly copied it while still enrolled.

## Does it catch anything?

Each of the judge's 30 rules has a planted record in `judge_test.go`. Seven faults were also built into the binary, one at a time, and all were caught.

| Planted | Breaches |
| --- | --- |
| One copy counts as safe | 3,399 safe writes on too few disks; 316 lost |
| No fsync (power cuts) | 609 stamped, 388 safe and 186 local writes not on their disks |
| A tab is dropped from bodies | 580 altered |
| A resent event is stamped and counted again | 547 listed twice |
| Batches are stamped backwards, and not put right | 39,203 out of their phone's order |
| No roll call | 117 false `whole`; absent phones not named, 4 times of 4 |
| A revoked phone's outbox is stamped | 1 stranger's write |

## Runs after the fixes

No claim was broken in any of these. The machine was busy with other work throughout.

| Run | Commit | Writes | Safe | Faults |
| --- | --- | --- | --- | --- |
| `local`, seeds 1 to 3 | 9553ef1 | 90,446 | 89,105 | 25 acts each |
| `local`, seeds 4 to 6 | 8a45803 | 85,142 | 83,866 | 25 acts each |
| Power cuts, seed 1 | 23935c0 | 15,071 | 14,537 | 67 cuts of one machine and 14 of all five, twice with both servers lost; 3 full disks, 5 freezes, 4 spells with servers unreachable |
| Power cuts, seed 2 | 8a45803 | 14,482 | 13,974 | The same |
| `local`, seed 7 | e001b5a | 28,729 | 28,280 | 25 acts |
| Power cuts, seed 3 | e001b5a | 14,527 | 13,977 | As for seed 1 |

## On separate machines

The first run, of commit 5419887, was on seven virtual machines with 1,500-byte packets: two servers, four with two phones each, and one for the
outside system. A cut there drops all that was not synced. The load lasted ten minutes: 38,591 writes, of which 37,712 were safe.

| Fault | Count |
| --- | --- |
| Power cuts, each followed by a look at the disk | 31 of a server, 44 of a phones' machine; 24 of these in five rounds that took every phone at once |
| Servers lost | One machine destroyed and replaced; twice both cut and wiped, one of those times to boot in 1970 |
| Pauses of 8 to 10 s | 3 |
| Partitions | A server on each side; servers from phones; the same in one direction only |
| Full disks | Both servers twice, and one phones' machine, with cuts while full. The first fill did not stop one of the servers. |
| Wrong clocks | Phones a year ahead and in 1970; servers in 1970, then 300 days ahead, then put right |
| The phones' links, for the last 110 s | 5 Mbit/s, 10 to 30 ms of delay, 2% loss |

All 119 folders verified. All 17,158 stamped writes that were looked for were on their server's disk, and all 133,649 looks for a safe write found three
copies. Nothing was lost, doubled or reordered.

**Promise 4 was broken, once in 9 million tests.** A chart was `whole` as of 348 ms after a write that it lacked. My first guess was a lost packet, and a limit
that should say so. But every `as_of` around it was 5 to 42 ms old, which eight phones on such links cannot earn. The server's clock had just been put back from
300 days ahead. It kept the latest *wall* time at which each phone was up to date, so those times stayed in the future, and `as_of` was simply now. It would have
covered a phone that had been away for hours. Only the packet loss made it show. 06d8d00 orders those times by the monotonic clock.

That led to a test by hand on one machine, with a build whose wall clock could be moved. Stamp times show from outside only through the `late` alert.

| | 5419887 | With 10cec7c and 06d8d00 | With 7eb15c2 too |
| --- | --- | --- | --- |
| Age of `as_of` 8 s after a phone dies, once a fast clock is put right | **0 s** | 11 s | 12 s |
| A write that is an hour old is called late, with the server set back 3 h | **No** | Yes | Yes |
| A prompt write is called late, after the server was 3 h fast for 4 s | No | **Yes** | No |

So the plain fix for stamps going back (10cec7c) traded a rare missed alert for a false one on every dose. Stamps now return to the clock when a write's author agrees
with it. That commit replaced a test, and the new ones are not as strict on one input: a server and its phones set back together now do set stamps back, as promise 6 says.

### The second run

The same kinds of fault, on 832f26d and seven machines with 1,500-byte packets, for eight minutes: 61 power cuts, 5 servers destroyed or wiped, 4 partitions, 3 pauses, full disks and
wrong clocks. It added a partition just after the clocks were put right, which would show the first run's fault again. **Every promise held.** Of 31,933 writes, 31,106 were
called safe, and all of those are in the final history. All 102 folders verified, and all 122,640 looks for a safe write found three copies.
The recorder, the judge and the list of faults are the checker's; an author of the product started the faults.

## Closing the gaps

The promises, and the field's list of failures, were read against the check once more. Each new claim was then given a fault in the binary.

| New claim | Planted | Breaches |
| --- | --- | --- |
| A write is stamped after all that its phone held | Phones and servers do not fence | 284 of 293 |
| It follows all that in the history | Pages are exported newest first | 465 of 916 |
| Safe within a second, at p99 | Each sync takes 250 ms | 2.7 s, and 5.7 s during first syncs |
| A spare stamps within 10 s | It waits 12 s | 1 of 1 |
| No false state when links are cut | Unanswered writes are not sent again | 580 false `whole` |
| A large body that cannot pass holds up no write | None needed: 5419887 fails it | 1 of 7 phones |
| A 12 MiB outbox goes up | Batches are bounded only by count | 1 of 1 |
| A phone deletes nothing for a restored server | It drops its copies at each welcome | 1 of 1 |
| A form is one event across a crash | Forms are forgotten | 2 of 2 |
| Concurrent triages and doses raise alerts | Every author is taken to have seen all | 1 of 1 |
| A revoked server gets nothing | Revoking does nothing | 1 of 1 |
| The phones alone give the same history | Their export drops events with two entities | 1 of 1 |

**What an author had seen is read from its disk.** A phone's export also gives each event's own claim, but a phone that claimed to have seen nothing would pass
on that. The price is that the check only knows what was held at the last crash, and not what came since.

**Cut links found a starvation.** With every connection cut after at most 1 MB and a 2 MiB body in the tail, six of nine phones were still unheard after 75 s,
and 600 of some 6,000 new writes had been stamped. It rightly said `rebuilding`. My demand that such a rebuild end was wrong, as an answer is not resumed and no link could carry that
one; that act now allows up to 10 MB. But the outboxes need not have waited. The product was fixed, and a second act keeps the short links.

**What did not work.**

- Comparing a phone's disk before and after a restore missed a phone that dropped the copies outside its custody, which it could be given again. It now meets
  the stale server alone, and the fault that was then caught drops them all.
- Two planted faults were never caught. One counted a phone as heard when its link was cut, which is close to the truth when it is back in a moment. The other removed the
  phone's and the server's checks for a revoked server; I did not find what else kept the records from it.
- The rule on what was seen first reported 2,197 breaches in the run on separate machines. `phone export` gives unstamped writes positions in a term that it makes up, and the
  rule took them for stamps. Without each phone's own events, which another rule orders, it holds for all 51,174.

| Run | Commit | Writes | Safe | Write to safe at p99: ordinary, first syncs | Broken |
| --- | --- | --- | --- | --- | --- |
| `local`, seed 12 | 9743bb6 | 42,566 | 41,931 | 208 ms, 207 ms | None |
| `local`, seed 13 | 9743bb6 | 38,979 | 38,402 | 209 ms, 203 ms | None |
| `local`, seed 14 | 149f864 | 41,185 | 40,502 | 289 ms, 204 ms | None |

Those times are for seven to nine phones on loopback, and say nothing of a radio.

## A change to the simulator's checker, reviewed

Seed 71189 failed with `reordered`, and aaddd08 changed the checker and not the product. That needs a second look, so the seed was
replayed on both sides of the commit, with each event's real link printed beside the one that the checker assumed.

**The checker was wrong.** Write 7 survived a power cut unconfirmed, and was first heard of after writes 9, 12 and 17 of the next boot.
The checker then took the third boot's first write, 52, to follow 7. Its real link is to 17.

**The disorder was real too.** During the last rebuild, write 9, which carries the second boot's link to 7, had not arrived even as an index.
The second and third boots moved up before a recovered later event of theirs, and write 7 stayed at its second stamp, after some 90 later writes of its
own phone. The chart said `rebuilding`, and that it might lack entries. It was right again within a second, when write 9 came. Had write 9 been lost for good, it
would have stayed so. No server could know better from that set of entries. But the manual said that such boots "go by position", and
position 3:6 was listed before 3:5. The same commit reworded that limit, and its message does not say so. So it was a bug in the checker
*and* a limit that had been stated too narrowly.

**The new checker is as strict, where that was measured.**

| | Before | After |
| --- | --- | --- |
| No event is ever moved: seeds that catch it, of 800 | 76 | The same 76 |
| Links between boots are ignored: seeds that catch it, of 800 | 6 | The same 6 |
| Links that the checker has exactly right, of 1,054 in 1,200 seeds | 982 | 983 |

For the other 71 it assumes an older link or none, never a newer one, since it counts only writes that were confirmed. The order of an unconfirmed
survivor against the next boot is therefore unchecked. The commit came with no test; `internal/harness/sim/check` now has one that fails on the old code.

## Reading the promises line by line

Each sentence of the README and `docs/internals/promises.md` was matched to a test, or listed in the manual as having none. Three figures had none, and tests were written for them.

- The 512 remembered forms and the 1.5 s to open a term both held. The second is true of a server's first term: one that is fenced again and again backs off, for up to 16 s.
- "A stamp's time never goes back" **failed** on e001b5a. With a running server's clock set back three hours, its next stamp was three hours earlier, since only times
  read from the ledger raised its floor. Order and fingerprints do not depend on it. A two-line fix passed the server's and the simulator's tests, but a blank server can
  still stamp before it has read the later times. 7fbaef3 weakened the sentence instead; what came of fixing it later is under *On separate machines*.
- By reading, two API keys that collide *and* carry equal writes count as one. The manual said that a collision never loses a write. It now says so.
- With exactly half the phones heard, the code is still `rebuilding`. The manual says "fewer than half", so the code is the more cautious.

## The check repeated for 0.2.0

The code was frozen three times, as long runs of the simulator found more, and the check was repeated each time with new seeds. No claim
was broken, and no run is left out. Each run of power cuts had 67 cuts of one machine and 14 of all five. The seven trials of wrong
clocks gave the right answers on all three commits.

| Commit | Run | Writes | Safe | Write to safe at p99: ordinary, first syncs |
| --- | --- | --- | --- | --- |
| 47042eb | `local`, seed 4701 | 41,339 | 40,668 | 220 ms, 213 ms |
| | `local`, seed 4702 | 45,288 | 44,527 | 216 ms, 220 ms |
| | Power cuts, seed 47 | 14,987 | 14,363 | |
| 45ac9b1 | `local`, seed 4703 | 43,949 | 43,211 | 215 ms, 196 ms |
| | `local`, seed 4704 | 39,674 | 39,035 | 211 ms, 197 ms |
| | Power cuts, seed 48 | 15,030 | 14,579 | |
| ee6524e | `local`, seed 4708 | 44,654 | 43,975 | 209 ms, 207 ms |
| | `local`, seed 4709 | 42,945 | 42,261 | 219 ms, 220 ms |
| | Power cuts, seed 49 | 15,273 | 14,690 | |

These passes are not proof: the simulator found faults in the product on the first two commits, which this check had passed. And separate
machines could not be had again. So the fix for the one breach found there has been tried only with a moved clock on one machine.

### Two versions at once

The changelog says that phones, spares and folders of 0.1.0 work with 0.2.0, and the reverse. Only old folders had a test. So `local` was
given a script for a binary, which started 5419887 or 45ac9b1 at random. The act with short links was left out, as 0.1.0 is known to fail it.

The first run stopped in its second act: the old `write-off gap` is refused by a running new server. In the second, an operator's command
matched its server. That had 20 old and 15 new starts of a server, 47 and 49 of a phone, and 37,906 writes. Nothing was lost, doubled, reordered or hidden.
But **one fingerprint gave two clinical states**, in 75 of 486 comparisons. I opened two of those charts under both versions. In each, 0.1.0 had a disputed triage and
0.2.0 had none; in one, red became yellow. There the earlier triage was twelve terms old, and 0.2.0 counts anything over eight as seen. That is meant, and in the manual.
The changelog now warns of both differences.

## Tests that were changed for 0.2.0, reviewed

Each was changed after it failed, or to suit a change. None hid a broken promise. Counts are of 400 schedules, with a fault planted in the product.
The old and new simulators draw different schedules from one seed.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| A deadline for *safe* that grows with the site | There was none. Where it applied in 5,550 schedules, only sites with no custody took over the flat 45 s first tried. | Yes, but it bound only 19% of schedules, since any scope excused it. Now 29%. |
| Hang-ups are excused for clones and after damage | There was no such check. Without the second excuse, 3 of 4,050 schedules with a damaged server fail. | It is broad, but no clone's hang-up came over 30 s into a calm, and the deadline for a stamp still applies. |
| Revoked phones are kept from the second server (919442d) | Yes. Seed 604364 fails before it and passes after. A blank server not knowing of a revocation is a stated limit. | A revoked phone's outbox is stamped: caught 25 times with it, and 25 without. |
| They are kept from every blank server, and the first server waits for a lost phone's last write (ee6524e) | Yes. The logs of seeds 4036036 and 4039940 show the extra writes being taken, by one side only. | Three faults: caught 25, 100 and 35 times before, and 24, 97 and 35 after. |
| A restored phone keeps a forger's excuse | Yes. Seed 818400 restores an image made after the forgery, and passes with that file's change alone. | Only disks made from a forger's image are touched. |
| The excuse for a missing link between boots | It was too wide: it needed no admission from the server. | Stricter. No event is ever moved: caught 53 times, and 19 before. |
| When a budget excuses a lost copy | Yes, any budget excused any loss. | Stricter. Two ways of dropping custody: caught 20 and 13 times, and never before. |
| One of the checker's own tests was replaced | It tested a mechanism that is gone. | **No.** An older write could displace a boot's last unnoticed. A case for that is added. |
| The window's test plays uploads | For spotting a slow phone, yes: only uploads are timed that way now. | **No.** Nothing held downloads to filling the channel. Both directions are now tested. |
| The drill stays in real time for 1.5 s after a rebuild | Yes, a skip of 15 s was counted as waiting. | By reading: the same writes are timed, and one that waits longer still has the skip added. |
| The read benchmark keeps no answers | They were the caller's cost. | It only ever checked the status. Its figures cannot be set beside 0.1.0's. |
| Cut links may carry 10 MB | It asked for what the product does not do, but no limit said so. Promise 1 now does. | The second act keeps links of 100 kB to 1 MB. See below for shorter ones. |
| What was seen leaves out a phone's own events | Yes, for the positions that an export makes up. | **No.** It left out real receipts too. They count again, and the record from separate machines still passes. |

**The window's old test did show a cost.** With three downloads, one to a slow phone whose speed is not yet known, its model has a queue of 64 ms. It was 18 ms in 0.1.0, and the
test's limit was 60. No test covers that case now.

**Shorter links.** I also ran the second act with the first one's old links, of 100 bytes to 1 MB. Of 14 writes in two runs, 13 were stamped within the minute. The other stayed
local for 75 s, until the relay was taken away. Two such links in three cannot carry 5 kB each way, one in eight hangs, and a phone rests for up to 5 s after a failure,
so bad luck could explain it. I did not show that it does.

**One more fault of the simulator's.** Seed 3112602 wiped a phone and its clone, and gave both successors one name. The server rightly refused the second. e5776ed has the story.

## After 0.2.0

Every change was read for what it could break, and each suspicion was tried.

| Found | How | In 0.2.0 too |
| --- | --- | --- |
| **A form was recorded twice.** A live write became safe, and then its phone's older backlog did, whose forms pushed it out of the 512 that are remembered. It was sent again 110 ms after the first time. | One run of `local`, in 41,115 writes | Yes |
| A false `gaps`, for 9 s at 1 Mbit/s. An outbox that had been put off until history was in counted as handed over after its first batch. | Reading, then a test | No |
| An allergy that the command-line phone had held for nine terms was called late at the next order. | Reading, then a test and a new act | No |
| A patient whom 0.2.0 discharged over eight terms after the last move is back on the board. That is [meant](conflicts.md#records-too-old-to-name), and is an upgrade step. | A test | No |
| No test failed when an enrolment needed no other phone to hold it: not the server's, nor the simulator's stories, nor 1,000 schedules. | A planted fault | Yes |

The first three are fixed. With those fixes on 3fff476, `local` broke no claim in 43,358 writes (seed 7341).

The test of the outbox that is put off had a case for writes that are only in outboxes, but its phones kept no pages, so nothing was put off. My own
first three tries missed the fault too.

Three acts are new or stricter, and each fails where it should.

| Act | Fails on |
| --- | --- |
| Two stays outlast a dozen restarts | 0.2.0, where a red becomes a green in silence; 7e2e0b4, for the late allergy |
| A phone joins while every other is off | A build whose enrolments wait for nobody |
| A large page and a large outbox come up over links that carry at most 1 MB | 0.2.0 |

**A demand that I withdrew.** The last of those first had a 2 MiB body written after the rebuild, and demanded its receipt in a minute. In one run of two it
reached the server after 24 s, and its phone had no receipt 36 s later, so that phone's next writes stayed local. Links were then lasting about 10 ms. I take that to be
large copies going down, which are not resumed, using up each link's bytes; and an upload that has ended is sent again in full if its receipt is lost. Only the upload is promised,
so the body is now written before the rebuild and looked for on the server. The stall remains, and no test covers it.

**Two versions at once**, 0.2.0 and 7e2e0b4 and then ad76d95, had 37 and 34 starts of a server and 96 and 105 of a phone. Besides the form, only one claim was broken: one fingerprint
gave two clinical states, in 52 of 496 comparisons and 2 of 519. The second run left out the dozen restarts and the cut links, and its two were across a change of version. The codec's
reuse of memory changed no byte of 150 runs, with a damaged one decoded after each.

### Tests that were changed

Eight faults were planted in the product, and 1,000 schedules played with the simulator's checker as it was and as it is. They caught the same seeds: 74 and 145 for two ways
of losing an outbox, 22 and 38 for two of breaking custody, 108 and 410 for two of misordering, 979 for receipts with no index, and none for the enrolment above.

| Change | Was the old test wrong? | Is the new one as strict? |
| --- | --- | --- |
| A write that only a lost clone had; a witness that nobody knows (5cfbbd6) | Yes: the write was never durable on its author's phone. The second narrows promise 4, which now says so. | The first, yes. Neither checker tested the second's rule; the new act does. |
| A run that came and went between two syncs counts against a budget (464c029) | Yes | Yes |
| A clone's record inherits damage and forgery (c50f356) | Yes, though promise 3 had to gain the limit | Yes |
| Revoked phones are waited for before two servers are compared (dd0d307) | Yes | By reading: it only waits longer. |
| The drill's rule for counts by entity is gone (fe1d79e) | No run ever gave it any | Yes: the rule that it stood in for now always applies. |
| A full disk makes a write wait, in the app's test and the browser's | The behaviour changed | Stricter. Answering before the disk has the write fails it. |
| A merged duplicate's `Encounter` in `story.ndjson` | It held a stay that was counted twice | Yes: one value changed, and a new test names it. |
| A stay can end after many restarts | No. **The old story now fails**, which is the upgrade step above. | Its phones now name old records, and it also demands no alert. |
| The window's tests greet each phone | Only the call changed | Yes: the limits are the same. |

## The check repeated for 0.3.0

The code was frozen twice. Between the two came a fix for the warning below, and one for a fault that the simulator found and this check had passed.
Each run of power cuts had 67 cuts of one machine and 14 of all five. The seven trials of wrong clocks gave the right answers on both commits.

| Commit | Run | Writes | Safe | Write to safe at p99: ordinary, first syncs | Broken |
| --- | --- | --- | --- | --- | --- |
| bd9d7f1 | `local`, seed 8411 | 41,877 | 41,168 | 210 ms, 213 ms | None |
| | With 0.2.0 at random, seed 8412 | 38,697 | 38,114 | 214 ms, 214 ms | Clinical state, 14 of 540 |
| | Power cuts | 14,789 | 14,150 | | None |
| 832f26d | `local`, seed 8511 | 44,153 | 43,349 | 213 ms, 213 ms | None |
| | With 0.2.0 at random, seed 8512 | 39,204 | 38,428 | 222 ms, 206 ms | Clinical state, 1 of 476 |
| | Power cuts, seed 8513 | 14,959 | 14,253 | | None |
| | 60 drawn drills, from seed 851500 | 134,777 | | | None |

Two more runs on bd9d7f1 were stopped part of the way: `local` with seed 8414, which has no verdict, and drawn drills from 841500, of which the 49 that ended had passed.
There, 3,000 schedules also passed with an added assertion that the server's shortlists of phones leave nobody out.

**The two versions differ on clinical state**, as before. The one difference on 832f26d was between a server of this version and its replacement, of 0.2.0. I opened that chart
under both, from the same folder: this version has a `late` alert for a dose that 0.2.0 lacks, and nothing else in the patient's state differs. The 14 on bd9d7f1 were not opened again.
These runs leave out the cut links and the dozen restarts, which 0.2.0 fails.

**One statement was false on bd9d7f1:** that `status` warns from half full. It counted only finished pages. Four phones with default budgets were given 150 kB photos;
writes stopped becoming safe at the 83rd, while it said 0%. On 832f26d the warning came first in each of these:

| Phones | First warning seen, at write | Last safe write |
| --- | --- | --- |
| 3 | 30 | 74 |
| 4 | 50 | 82 |
| 4, with the server restarted every 15 writes | 60 | 93 |
| 8 | 90 | 181 |

It now errs the other way, as the page that is being filled counts uncompressed. With 200 kB bodies of one repeated sentence, four phones were called 184% full
while all 125 writes were safe, and 35% full once the page was made. The tests of both fixes fail without them.

**The stall behind a large write was measured**, three times, with a 2 MiB body on links that carry 0.1 to 1 MB. It reached the server in 29 to 44 s, and its receipt came after
44 to 149 s. Its phone's next write stayed local until then, and neither was safe at 150 s. Promise 1 now says so.

| Changed test | Is the new one as strict? |
| --- | --- |
| Writes that are only in outboxes (e9e0cca) | Stricter: it asserts that an outbox was put off. |
| A withheld one-off order is `on-hold` (6f2279b) | Stricter |
| A fleet's phone is settled after one sync (8b4c778) | **No**, but the verdict does not use it. |
| The large body on short links is written before the rebuild | **No**: that is the demand that was withdrawn, above. |

By hand on 832f26d, the README's site and replacement worked, and 0.2.0 opened the folders that are kept for 0.3.0.

## The last check of 0.3.0

On af7ed48, by a model that wrote none of the product. Each run was made once. **This version broke no claim.**

| Run | Writes | Safe | Write to safe at p99: ordinary, first syncs | Broken |
| --- | --- | --- | --- | --- |
| `local`, seed 9611 | 42,399 | 41,604 | 209 ms, 210 ms | None |
| `local`, seed 9612 | 45,098 | 44,246 | 206 ms, 210 ms | None |
| Power cuts, seed 9613: 67 of one machine, 14 of all five | 14,855 | 14,188 | | None |
| Separate machines, seed 9614 | 46,980 | 45,895 | 214 ms | None |
| With 0.2.0 at random, seed 9615 | 38,034 | 37,377 | 209 ms, 209 ms | A token is needed, 2 of 27 |

Those two were a server of 0.2.0 giving 404, not 401, at the two chart paths that it does not have. That run left out the cut links, the dozen restarts and the new act.
The README's site and replacement worked by hand.

**One act is new,** since the exports had changed most and the check read only JSON Lines. Twelve orders are dosed, stopped or corrected with no server, some on the wrong patient,
and are stamped after what amends them. The chart, CSV and FHIR must agree. 3a76e8b fails four of the twelve. A full trial of it on c27a2bb, with seed 9601, passed.

**The separate machines** were seven of one core, with 1,500-byte packets, under load for twelve minutes.

| Fault | Count |
| --- | --- |
| Power cuts | 63: 24 of a server and 39 of a phones' machine, 32 of those in eight rounds that took every phone |
| Both servers lost | Once with their machines, and twice cut and wiped, one of those times to boot in 1970 |
| Partitions, and pauses of 8 or 9 s | 4 and 3 |
| Wrong clocks | Phones a year ahead and in 1970; servers in 1970, then 300 days ahead, then put right just before a partition |
| Full disks | Both servers and one phones' machine. One of the servers never ran short. |
| The phones' links | 5 Mbit/s with 2% loss for 77 s, then up to 510 ms of uneven delay for 60 s |

All 98 folders verified. All 52,550 looks for a stamped write found it on its server's disk, and all 165,507 for a safe write found three copies.
The server that replaced both machines said `gaps` for 11 s, while every phone was heard. Two outside writes had not been answered; their caller sent them again, and they kept their positions.

**What it could not see.** Many changes since 3a76e8b are in the app, which this check never opens. It does not time writes on uneven links, so it shows only that the change
for those breaks nothing. 162 `whole` answers had a time from a fast clock, and were held only to the test of gaps that needs none.

## The check of 0.4.0

By a model that wrote none of the product, while shares, the directory and speed work were landing. The machine was shared, at a load of
30 to 170 on 32 cores, so no time here is a measurement.

### What it found

| Fault | Found by | Now |
| --- | --- | --- |
| **A bare `whole` without 96 safe writes.** A server's revocation excluded pages that were only in shares. Their symbols were never fetched, so they never came to review, and `except` did not count them. | Reading the shares against the revocations, which were written within the same hour. The simulator had passed it. | Fixed in 76ef2a0. With real processes, 56 events came to review, of which one phone could read 16. |
| **A bare `whole` with no record,** from a folder that was copied straight after `init`. It came back as the founder, even after hearing the site's first phones. | Real processes, by hand | Fixed in c6d37df, once any phone is heard. With none in reach it still looks like a new site. |
| **A bare `whole` beside writes in review,** from a backup of a retired phone | Reading | Fixed in 8debd38 |
| **A bare `whole` beside writes in review,** from a phone that a revoked server had enrolled | Seed 7236988 | Fixed: the phone is named once it is heard. |
| **`gaps` for good, with the entry intact on the server's disk.** A sheet was named for a run whose read had failed, and was believed after a reload. An event also stayed at its second stamp. | Seeds 7232123 and 7232179 | Fixed: the name leaves such a run out. |
| **A rebuilding server panicked,** dividing by zero, when a helper's answer was opened after the one that it helped had ended. | Three drawn schedules, and a real server behind cut links | Fixed in 843c38c |
| An API write was `stamped` for ever once its page was only in shares. | Seeds 7217156 and 7221141 | Fixed in 5a2f528 |
| The stated number of phones was too low. | Nine schedules, the last on 4121ad2 | Its author changed it several times. None failed in the 4,000 since, which is too few to call it fixed. |
| CI was red on 8afaddf: three lint findings, and a test vector that the roster's new link had changed. | `.ci/run` | Fixed. 0.3.0's vector is kept as a test that it is still read. |
| The changelog did not say that old phones and spares stop working. | An upgrade by hand, with a 0.3.0 spare left running | It does. The spare followed, copied nothing, and lost nothing. |

The first fault and the API's have one cause: code that counted plain copies, and was not told of shares. Every use of `kept` was then read; the rest were right.

Two failures that had been reported did not come back in 200 seeds of each story: the spin when every read fails, and the crawl on a link of 0.7 s. Both stories are kept.

### Tests that were changed since 0.3.0

| Change | As strict? |
| --- | --- |
| A simulated power cut keeps a prefix of the unsynced puts, not any subset | Yes, with one gap. The browser's store commits all or nothing, and the encrypted copy passes puts straight to the disk store, whose own crash test now demands the order. That test excuses a cut that takes the manifest too. The product then salvages out of order only in a segment's first write, and the cost is a listed gap. |
| Deadlines grew by a second for each 2 KiB of photos | **No**: 180 KB bought 90 s. Removed. No schedule since has needed it. |
| `whole` with any exception, and `caught-up`, excused every unlisted, copied or written-off phone | **No**. Now only what the standing names is excused. The five mutants of the roll call are still caught, by seed 107. |
| The simulated operator confirms the roster when asked | **No**: it would hide a server that never proves one. Now it fails if an unharmed site has a phone that could. |
| The outside check skipped any `whole` with an exception | Unchanged, but **newly blind**: a restored or revoked phone now leaves an exception for good. It now excuses only that phone's unsafe writes. |
| `interrupted_test.go` moves the clock for each message, and `tail_test.go` expects one phone, not four | Yes |
| `bind_test.go` expects the backlog to be safe first | It tests the opposite order, which is the new design, as strictly. |
| The tests of grants in `internal/core/flow` | Partly. The limits for far phones, busy hosts and cut answers have successors. The refusal of an unasked chunk had none, and has one again. Sharing an uneven link among phones that look slow is left to the simulator's deadlines. |
| The drill's judge: sets of phones, `Fetched`, `Close`, `Restored` | Yes. What a server says that it fetched used to count as a phone's copy, and is now only owed. `Close` comes with the radio stopped. A write that is called safe after it is still owed by its phone. |
| The simulator and this check count symbols | Yes: by any two phones lost, with every pair tried in this check. |

This check itself added two excuses to the simulator, which nobody else has reviewed:

- Seeds 7200056 and 7205388: a copy of a phone connects just after the original, which has not restarted since the copy was made. That is a limit under promise 4.
- Seed 7230254: with eight of eleven phones lost, a spoiled share failed its proof for one server, and its sound part decoded for the next. Two servers may differ only if the first has a gap and a share is spoiled.

### Runs

Nine acts are new: failing reads on the server and on every phone, an old disk with an old stick, a stale spare, tokens, a write-off and a revocation
at awkward moments, a change of the whole staff, and a rebuild from shares alone. `-earlier` upgrades a site of 0.3.0 at work, and loses its server halfway.

| Run | Commit | Writes | Safe | Broken |
| --- | --- | --- | --- | --- |
| `local`, seed 701 | 8afaddf | | | The panic ended it. |
| The same, with the panic fixed, without the new acts | 8afaddf | 46,582 | 45,737 | None |
| `local`, seed 705, with shares, without the last new act | d055403 | 55,978 | 54,848 | None |
| Power cuts, seed 7: 67 of one machine, 12 of all five | 5a2f528 | 16,131 | 15,589 | None |
| Seven acts, among them the rebuild from shares alone, seed 706 | 5a2f528 | 3,880 | 3,788 | None |
| `local -earlier`, seed 707, every act | 0811d09 | | | Stopped after 17 minutes, in its fifth act from the end, and not judged. No probe had failed. Exporting without every pair of phones is slow. |

A shorter run with `-earlier`, on 8afaddf with the panic fixed, was judged and broke nothing. On 0811d09 `.ci/run` passed its linters and Go's tests, and failed two in Chromium.
One measured two buttons in two steps, on a chart that is drawn again; it now measures both at once. The other, a step of `shares.test.js`, was being mended by its author, and was not run again.

**The soak was 38,000 fresh schedules, not the 50,000 that were wanted, and not on one commit.** It played seeds 7200000 to 7237999, 2,000 at a time, each lot on the
newest commit from b83a4f7 to cf518a0. Another 1,500, on fcfb703 with every fix above, broke nothing. Of the 38,000, twenty failed. Seventeen are above. Of the rest:

| Seed | Commit | Failure | State |
| --- | --- | --- | --- |
| 7233198 | 4121ad2 | Two answers, with six of nine phones lost and forged symbols | It looks like 7230254, and ran before that excuse. Not confirmed. |
| 7234062 | c82422e | A `whole` chart lacks a write whose first stamp a revocation excluded, and which another server has just stamped again | Open. The checker seems to date the new copy from the excluded one. |
| 7234414 | c82422e | Symbols that the checker thinks enough are not decoded, with three of six phones lost and a fourth forging | Open. The server could not get that seal's essentials. |

**What it could not see.** Work that landed after the last commit above. Charts that are served early are checked only by the simulator, since this
check's sites are too short for a directory. Its read errors are missing files, not a device's. It never opens the app, and ran on one machine.

## The last check of 0.4.0

By another model that wrote none of the product, on the frozen tree and the few fixes that followed it. The machine was shared, at a load of 25 to 65.

### What it found in the product

| Fault | Found by | Now |
| --- | --- | --- |
| **An app kept the name and notes of a patient who had left two days before.** It forgot a chart 40 hours after filing its last record, and a phone that was off for a shift files that 12 hours late. | A new test, which decodes every live record of seven apps | It forgets after a day. The test runs the app's code natively, not in Chromium. |
| **A false time on a phone, and so a false number of phones.** A sync that leaves out the tail is dated by its last page. With stamps voted a year ahead, that came out as now. | Seed 9500912 | Fixed in 451c5b0, and the story is kept. |

### The seeds that were open, and new ones

Each was replayed on the commit where it failed, with only the one change. A story that passes on a later commit shows nothing, since the dice have moved.

| Seed | Cause |
| --- | --- |
| 7232123, 7232179 | The sheet named for an unread run. Both fail without 08ed1f6 and pass with it. |
| 7234062 | The checker dated a second stamp's copy from the excluded first. It now dates each stamp. |
| 7233198 | One server took all of a spoiled share and refused it. The other needed only its first 61 symbols, which were sound. |
| 9403994 | An early chart's `all_since`, after every phone's clock went back an hour. That is a limit that the manual then gave. |
| 9605738 | The checker. A phone was released from a run, undertook it again, and then lost it to a cut budget. It had stored nothing new, so the release was thought to stand. It passes once an acknowledgement ends a release. |

### Tests that were changed after the first check

| Change | As strict? |
| --- | --- |
| Two servers may differ if a share is spoiled | **No**: it turned off the whole comparison. Now they may differ only at that share's positions. |
| Wrong clocks excuse an early chart's ordinary records | **No**: it also excused charts that state no time. Now it does not. |
| A copy that passes for a restart | It is the limit under promise 4, and lasts for that server's term. Judged by reading. |
| A spoiled share anywhere excuses the check that lost copies are made again | Broader than it need be, as is the older excuse for rot. Left. |
| Copies that fill the channel, in `deliver_test.go` | It had lost its upper bound, and has it again. |
| The pacer's queues: 100 to 120 ms, 150 to 200, 100 to 130, and 30 to 50 for a dozing phone | **Looser**, in e362f50, whose subject does not say so. They followed its depth from 2.1 to 2.3. They bound speed, with no fault in play, and were left. |
| `seen_test.go` writes from a chart, where it opened one | Yes, for the app. A command-line phone that triages again across a lost page raises a needless alert, as it does in 0.3.0. |
| `hurry_test.go` is deleted | So is the option that it tested. |
| `doses.test.js`, `tail_test.go`, `interrupted_test.go`, the stick's copy of the program | Yes |
| The simulator's deadline for stamps grows for a phone that has roamed, in c9a959e | **No**. A distant phone uploads a few KiB to a round trip, so 340 KB took over 30 s, and the deadline was moved to fit. It came too late to mend the pacer. |
| The sorting of rows in the codec | Stricter: it compares each row, not its successor. |

### Runs

One act is new. Three times the server dies under load, and only as many phones as it asked for meet its replacement. Read one by one, they do not give the old pages.

| Run | Commit | Writes | Safe | Broken |
| --- | --- | --- | --- | --- |
| `local`, seed 811, every act | cde5f0f | 62,874 | 61,586 | The first two below |
| `local -earlier`, seed 812, every act | cde5f0f | 64,253 | 62,522 | The first two below |
| The same, with those mended | c2ebd11 | 61,358 | 59,667 | None |
| `local -earlier`, seed 813, seven kinds of act | c2ebd11 | 8,032 | 7,439 | The third below. Judged again, none. |
| Power cuts, seed 814: 67 of one machine, 12 of all five | cde5f0f | 15,206 | 14,500 | None |

This check was wrong four times, and was changed. **Nobody else has reviewed those changes, or its change to how the simulator dates a second stamp.**

1. The new act demanded large bodies, which promise 8 leaves out. As many events were lacking as the story has large bodies: 11, or 6 in the shorter one.
2. The stick carries the program, which has the name of a drug in it.
3. It compared a chart's JSON from 0.3.0 with one from 0.4.0. Histories are still compared across the upgrade.
4. In a trial, it took every early chart for a broken promise. A plain read may now be early if it says so, and one that states no limit must hide no gap.

The soak was 21,000 fresh schedules: 10,000 on cde5f0f, 1,000 on c2ebd11 and 10,000 on 451c5b0. Three failed, and are above. That is one in 7,000, so more are likely to be there.
`.ci/run` passed on cde5f0f and on 8df37db. Of the two tests that it skips, the app's update from 0.3.0 was run and passed; the other needs a later protocol. The README's example worked by hand.

**What it could not see.** Fixes that landed after 451c5b0. A site of more than a dozen phones, or one long enough for a directory. Promise 10's two days on real processes. A second machine.

## The simulator's excuses, reviewed for 0.5.0

By a model that wrote none of them. It read every change to `internal/harness/sim` from 0676492 to ede3112. Where an excuse could be narrowed, it
was, and fresh schedules were played, since reading had passed several of these before. No story's `expect` line had been changed or dropped, and no mutant.

### Those that hid a fault

| Excuse | What it hid | Now |
| --- | --- | --- |
| A forged share is not owed once it is cut short (3d27a77) | Right symbols went unused | Gone. [The product uses them](spoiled-shares.md). |
| A damaged phone may drop symbols with no release (7558b48) | A sound share was deleted for a forged longer one | Gone |
| Two servers may differ beside a spoiled share (0811d09, 064cf76, 52e9e8c) | Whether a write came back was luck. The excuse had been changed three times, and seed 30,033,562 got past it by a second stamp. | Gone. They must agree to the byte. |
| Any rot, forgery, clone or revoked server turns off the check that lost copies are made again | A forged copy was never made again | Gone. It counts sound copies and symbols, and waits as long as a scrub takes. |
| A server's passing read error excuses every later hang-up | An index that failed once was kept with its failure, and every phone that needed it was hung up on, for good. Seed 30,132,035 showed only because it missed a deadline too. | One hang-up for each damaged file |
| The number of phones is not checked once any clock has been wrong | After the site's time was set back, a sync that left out the tail called its phone up to date. It showed once in the next 4,000 schedules. | Checked, by true time. A promise with `promised_until` is still skipped then. |
| The deadline for stamps grows with distance (c9a959e) | A distant phone's crawl | Gone, with the pacer's fix |

### Those that were wider than their limit, and hid nothing that was found

| Excuse | Now |
| --- | --- |
| Any wrong clock excuses all of an early chart's ordinary records (c2ebd11, 4a6b969) | Only a stamp that a later one of its term precedes in time, which is the limit that the manual then gave |
| Any wrong clock excuses a write that is put before a safe one | Only a server whose clock was behind an earlier server's |
| An erasure releases all of a phone's symbols | Only those that it names |
| Symbols may go with no release while the block has plenty | They need a release |

### Those that stand

| Excuse | Why |
| --- | --- |
| A copy of a phone that passes for its restart (c6d37df) | The two send the same bytes. It is a limit under promise 4. |
| An override, a confirmation, a revoked server or three forgetful phones excuse an unlisted phone, or an act | The argument for `whole` needs none of those, and says so. |
| An enrolment by override may be lost with its server | It is `pending` until three phones hold it. |
| A second stamp is owed from when it was held, not from the void first (064cf76) | Nothing could serve the void one. A plant shows that it is still owed. |
| Only a batch's last report tells of its deletions (2363f57); a phone that has lost something since its report is left out of the number | The server cannot know sooner. |
| Large bodies are outside the number of phones | Promise 8 says so. |
| A copy that is undertaken again is no longer released (0b09acc) | Right, and too narrow. A phone whose roster is torn undertakes all that it holds, and says so only in its report. Seed 30,053,184 was that: one copy lost to a cut budget, of three. **This widening is the reviewer's own, and nobody else has checked it.** |
| A share that was cut from a forgery may give way to a shorter one from the server | New, with the scrub of proofs: nobody can know that its symbols are right. **It too is the reviewer's own.** |
| A revoked phone is sent requests and `Erase` | They name positions, and carry no record. |
| A power cut keeps a prefix of the unsynced puts (acd7336) | It is what the stores promise. Judged by reading. |

### What was not drawn or checked

| Gap | Now |
| --- | --- |
| Only revocations of phones had to outlive the server | Every act must. Tokens, slips and changes of ward are drawn. |
| Nothing held a cut-off server to ageing its claim | A `whole` that is not stale must have all that was safe 18 s before, anywhere. |
| Reads of shares failed only every second time, and never on a server | They fail as runs do. |
| Copies were checked only when one went | Every write is checked after each step too. |
| A change of the whole staff gives up silently | A soak counts those that finish: 122 of 4,000 schedules. |
| Ignoring a break in the roster went uncaught in 1,500 schedules | It matters only before the founding, so a founding in a second term is drawn. |
| No stranger claimed an enrolled phone's number, so a server that checks no signature went uncaught | One does. |
| The right start of a spoiled share was not owed | That of one share for each block is, and phones are drawn short enough to need it. |
| The mutant in which shares do not show their positions did not compile, and an ordinary test run only matches its text | Mended, and caught. CI now compiles each. |

## The check of 0.5.0

This one aimed at what was newest: receipts for backlogs as outlines, a server's first seconds, the roll call that ends early at night,
phones with only slices, and upgrades. It used real processes on one shared machine, mostly at a load of 100 to 150 on 32 cores.

### New trials

| Trial | What it does |
| --- | --- |
| Backlogs | Eight servers in turn meet outboxes of 20 to 2,500 more writes each, and die within seconds, alone or with phones. Then an author is lost with the server as soon as the first write of its backlog is safe. |
| First seconds | Phones start, freeze and die in a drawn order as a term opens, on blank disks and on old ones. |
| Night | Of 24 phones, 11 have written, and 6 of those meet the replacement. Afterwards 17 retire in a row. |
| Upgrade | The server's turn is drawn among the phones', each with a backlog, and the server may be destroyed before each. The old trial always took the server first. |

The commands cannot give a phone a scope or turn custody off. So those were tried in the drill, under its own judge, with drawn scenarios of
12 to 42 phones in which up to three servers die in their first six seconds. That is less independent, and the generator was not kept.

### What it found

No safe write was lost, doubled or reordered, and no `whole`, number of phones or early chart was false. It found three lesser faults:

1. **Retirements in a row could stall, with records left on two phones.** This was meant only as the night trial's tidying up, and it stalled in three of
   the first four runs: 624 to 770 records were thin, with 21 phones connected in the one that was looked at, and its room all but empty. The first guess was a
   release that was never forgotten. A dump of the sessions showed otherwise: one leaver's copies had gone to the next leaver, where they counted as on their way, and could never
   be confirmed. The 5 s limit on that wait starts again with every acknowledgement, so a phone in use never reached it. Now only a keeper's count.
2. **The server said nothing of phones of another release.** Their own logs were clear. But `status` told the operator to open the app on three more
   phones, and by the code a blank server would blame its kit. Now `status` and the log say which side to upgrade. They cannot name the phone, which is turned away before it gives a name.
3. **A retired `phone run` ended its JSON lines with a sentence**, which broke the program that read them.

An outdated standby already said so clearly. When it took over all the same, and was then upgraded, it reached the old fingerprint.

### The checker's own mistakes

| It failed a run because | Why that was wrong |
| --- | --- |
| A replacement that was killed before its term opened lacked the last server's stamps | They were never on that disk. A destroyed server's term is now forgotten. |
| An API write ended at its second stamp | Its first had reached no phone, and went with its server. It is now held to the stamp at which it was safe, or an earlier one. |
| A phone's last line was not JSON | The kill had cut it short. Only a line with no end is excused. |
| Two releases worded one chart differently | The new trial marked the upgrade before the server's turn. |
| No log said "upgrade" | The words are "update the older". |

### Runs

| Runs | Result |
| --- | --- |
| The whole story as it was, seed 501, on 600752d: 71,280 writes, 31 servers destroyed | One claim broken: during first syncs, 99 of 100 writes were safe in 1,334 ms, against a limit of 1,000, at a load of about 150. That act alone, on the later build at a load of about 25, gave 206 ms. |
| Backlogs and the lost author, with the judge corrected: 6 | Passed |
| First seconds: 5 | Passed |
| Night and its retirements, after the first fix: 5 | All ended. One found the third fault, and the same seed passed once that was fixed. |
| Upgrades with the trial corrected: 4 from 0.4.0 and 2 from 0.3.0; and one of each in the old order | Passed |
| Links, spares, restores and damage, with the new pacing: 2 | Passed |
| Drills: 30 with slices and custody off, 9 with slices and custody, 19 with backlogs, 19 at night | Passed. In some with custody off, no write became safe for 20 s, as only syncs make copies there. |

The builds changed under these runs, so they are not a check of one commit. The browser app was not upgraded.

### Other tests that were changed for 0.5.0

By the same reviewer, who wrote none of them.

| Change | As strict? |
| --- | --- |
| The judge holds an API write to its safe stamp, not its first (5027051) | Looser, and right: no phone has a receipt for it, so a stamp that was never safe can go with its server. It cannot now see a surviving first stamp being passed over; the simulator does. |
| A destroyed server's term is not held against the next disk at its address | Yes |
| The upgrade's order is drawn | Wider. It lost its probe that phones which wait stay unheard, and gained two on what people are told. |
| `TestTheAuthorsOfWhatIsMissingAreAskedFirst` has a hundred times the entries | The order that it demands is the same. It no longer covers a handful of missing entries. |
| Two tests of custody add a phone with one symbol | Yes. It only makes the pages count as coded, which unheard phones used to do. What they demand is the same. |
| The pacer's tests were ported (f053a0d) | Three bounds are tighter. `TestOneVeryFastPhoneDoesNotSetTheSizeOfOthersRequests` was **deleted with no successor**. It passes on the new pacer, and is back. |
| The FHIR export's expected file (311c812) | Yes: the same lines in another order. |

### That reviewer's own changes, and later ones

By a second model, which wrote none of them. None was found to hide a fault; three are wider than they need be, and were left. "Planted" means that
a fault was put in and the test failed. The rest were judged by reading.

| Change | Verdict |
| --- | --- |
| A reported duty ends a release | Sound. Servers count on that copy again, and its loss is excused only on a phone that may prune, as in promise 1. |
| A share that was cut from a forgery gives way to the server's | Sound, but **wide**: that phone may drop those positions' symbols unreleased for the rest of the schedule. Each write must still have enough. |
| A share gives way to a forged one that starts with all of it | Sound, but **wide**: it counts as damage, so that phone is left out of later checks of promise 8. |
| A sync's date under wrong clocks | Sound. It is dated about a tick earlier. Nothing is owed for one from a frozen server, or with an age that cannot be right. |
| Doubt about the order of a phone that the roster has lost | Sound. `except` must still name that phone. |
| `aheadOfTime` | **Wider than promise 3's limit.** Once any server's clock has been wrong, it trusts the product's own term number. So it would pass a term that is numbered ahead for no good reason, or a lower term after a higher from two equally fast servers. |
| A `Synced` that comes in chunks is seen | Stricter. Those syncs went unchecked. |
| An image inherits its phone's releases of symbols | Sound. They were given before the image was made. Without it, `copy-just-after-an-erasure.txt` blames a retired phone for erasing again. |
| The shorter wait in `copy-before-a-retired-phone.txt` | Sound. Planted: an erased phone's word clears its copy too. The old timing is kept as `copy-just-after-an-erasure.txt`. |
| `TestAnIndexThatCouldNotBeMadeIsMadeAgain` | Sound. Planted: the failed index is kept. It now shows that the index is forgotten, and no longer that a second phone is sent a new one. |
| `TestTheBacklogsCopiesGoAheadOfSyncs` | Sound. Planted: the copies go in the syncs' lane, or not at all. It no longer demands that each keeper is promised the whole backlog. |

### Closing a mission

The same reader looked for a way to erase a record that the archive lacks, and found two. Both need a gap that was written off, and a phone that comes late.
The server lets a phone go with a bare index of such a gap, and two other things passed for one. Each is now a test in `closing_gaps_test.go` that failed before.

| The phone has | What happened | Now |
| --- | --- | --- |
| A run whose reads are failing | It retired with **the only copy**. An ordinary retirement had the same path. | It waits until it can read the run. |
| Only a page's essentials | It handed them over and erased itself, which left them on the server alone. | It waits for an archive that has them. |

Not tried: a phone's snapshot of the charts in use is erased with no such check, though it may have essentials of a written-off page. The simulator draws no closings.

## The whole story on e19739b

`check local` ran on two machines, once from a new site and once from a site of 0.4.0. Both stopped at the same act, with nothing lost before it: the last of many retirements in a row never ended.
The night act had only been run alone, where the site has no photo from its first days.

We started the kept site again. Two photos had 65 symbols on each of nine phones, which is enough with a phone to spare. But a third, coded when the site was small, had shares of 129, and the count took the largest share of any photo
as the phone to spare for all of them. It is now taken for each photo, and the kept site's phone then erased itself. My first guess, that the shares lay in the slack between repair and release, was wrong.

On 66c024a both got past that act, but **neither gave a verdict** before its machine was ended. From a site of 0.4.0, seed 51 reached the last act. From a new site, seed 50 stopped at
"long backlogs meet one dying server after another", with six acts to go. Its servers and phones had ended, so that act probably failed. The reason is printed only with the verdict, and is not known.
