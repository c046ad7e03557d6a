# The simulator

## The problem

The design's first six rules had been tried only in a model with no hashes, roster changes, pruning, clones or spares.
The server and the phone had passed a rebuild on a perfect network. The first 200 drawn schedules failed 48 times.

## Choices

**A schedule is a story.** A seed draws text in the language of the hand-written stories. A failure can then be shrunk by
deleting lines, read, and kept as a test. Many shrank to under 15 lines, and some to three. The cost is that every step
must do nothing where it does not apply. Shrinking shifts the random timing, so some stories stay at 50 lines.

**The record comes from the disks.** A wrapper decodes each run that any store is given, and counts it as held once it
is synced. So "safe" is checked against three disks at the moment it is said, and again whenever a copy goes. Asking the
engines what they hold would have believed the pruned acknowledgement below. The outbox is the exception: it is read from
the engine after each sync and each boot.

**Rules are turned off in a copy of the source**, with `go run -overlay`, so the product has no switch. In 400 schedules each:

| Turned off | Caught as | Schedules |
| --- | --- | --- |
| 1. A restart resumes its term | reordered | 8 |
| 2. Phones do not fence | reordered | 4 |
| 3. A receipt comes without earlier indexes | false claim | 361 |
| 3. A hole is not filled from another copy | lost | 95 |
| 4. No roll call | false claim | 167 |
| 5. A second stamp counts | counted twice | 113 |
| 5. Every boot has one number | lost | 126 |
| 6. The stamp that arrives first counts | reordered | 105 |
| 6. An event may follow a later one of its phone | reordered | 46 |
| A page is released before others have it | lost | 10 |
| A clone's copy counts | lost | 9 |
| A receipt does not wait for the disk | false claim | 221 |
| A seal is not checked | stranger | 8 |

The mutants tested the simulator more than the product. Rule 1 was first caught once in 400, since a backup, later writes
and a restore were drawn apart; drawing them as one fault made it 7. The receipt that does not wait for the disk was not
caught at all: phones resend, so nothing is lost, and no check said that stamped means durable on a server. One does now.

## What it found

Each has a story in `internal/harness/sim/testdata`.

| Fault in the product | Effect | Story |
| --- | --- | --- |
| A phone acknowledged a copy that it pruned in the same batch | Safe on two phones | `copy-pruned-at-once` |
| A copy that a full phone declined was taken as an index delivered | A receipt with unnamed entries before it | `declined-copy` |
| The stated time was a phone's last message, backlog or not | `whole` as of a time before writes that it lacked | `as-of-with-backlog` |
| Roster records in a welcome did not count as witnessed | An enrolment that never finished | `enrolment-witnesses` |
| A damaged sheet's summary was believed again after each reload | A new term about every two seconds, for ever | `damaged-sheet-and-run` |
| A phone that declined a copy was offered it again at once | The offers starved an outbox | `declining-keepers` |
| A founding server that lost its roster founded the site again | Old pages never copied; writes never safe | `founder-loses-its-roster` |
| A chart's cover included the second stamp of a hole | An author claimed to have seen what it had not | `second-stamp-of-a-hole` |
| Claims to a term with no surviving opening were dropped | A false `whole` | `term-with-no-opening` |
| A clone was marked by a boot in both devices' past | Both moved to the copy's line; the roll call never ended | `clone-heard-first` |
| A refused seal was not asked for again when the roster changed | Held entries stayed missing | `revoked-twice` |
| A roll call of nobody passed, after damage to the roster | A false `whole` | `roster-emptied-by-damage`, `image-of-a-damaged-roster` |
| A phone with two slices of one page sent only the smaller | Held entries stayed missing | `two-slices-of-a-page` |
| A write kept a position whose term's opening was lost | Phones hung up on its copies, so nothing became safe | `stamp-that-nobody-can-check` |
| A phone whose roster was damaged had lost its fence | A write came before what its author had seen | `fence-lost-to-damage` |
| A phone offered a revoked server's seal while it had a good one | Two servers gave different histories | `revoked-seal-beside-a-good-one` |
| Paced copies to full phones filled the window | No outbox was asked for; `rebuilding` for ever | `copies-starve-outboxes` |
| A fill was retried at once on an unreadable sheet | A busy loop until the next tick | `fill-on-a-damaged-sheet` |

Reading found one more before the simulator ran: the repeated records of a roster piece were stored unchecked and
believed at the next start, so a peer could plant an enrolment. Its test is in `internal/format/roster`.

None of these is in the six rules. They are in what the model left out, and most need a full phone or a damaged disk.
The first six showed within 3,000 schedules; the last ones at about one schedule in 20,000.

## The long run

Seeds 1 to 100,000 on commit e8e25b4 took about 100 minutes of CPU, or 60 ms a schedule, on a shared AMD EPYC machine.
Three schedules broke a promise, and a fourth never ended, since jobs there took no simulated time. They are the last
four rows above, and the simulator now stops such a loop. Each change to the protocol shifts every schedule's timing, so
a new run over the same seeds is partly a new sample. Expect it to find a few more.

## Wrong guesses

- A fixed five-second rest for a declining phone looked like enough. One schedule in 30,000, with ten full phones on a slow
  channel, still starved an outbox, so I made the rest double. That too only made it rarer. The cause was that paced
  copies could fill the window, and one upload now goes ahead of them.
- I took the store's report of damage as the sign of a torn roster. It is gone after a second start.
- I excused the seals of any term that the final server did not know. That hid a spare that had not handed over yet, and
  showed only because the second server then gave another answer. The excuse now needs the term to be on no reachable roster.
- Many of the failures that I traced were the simulator's own: a forgery that displaced true runs behind the record's
  back, a chart recorded later than the phone had it, a wait that ended before the last write was on its disk.

## Where a promise stops

The checks excuse these, since the product cannot do better as it is built.

- Revoking a server gives up more than its later stamps: also what shares a run with them, and what phones now have only
  under its later seals. If the holders were unheard at the revocation, that includes writes that were safe before the theft.
- With custody off, phones that prune or keep a scope may never make a write safe.
- Two boots are ordered only while the later one's first event, or its index, survives.
- A server that knows of fewer than three phones does not go on sending indexes once those have them.
- A phone with a tight budget may break custody, which counts as losing its copy. So the count of copies bites hardest in
  schedules with roomy phones, and on releases.

## Custody

180 phones, six wards, 1,536 events in 48 pages, and the fullest phone holding 21% of the history: the thinnest write was on
22 phones. No safe write was lost with any ward, or in 100 random halves. The phones were all awake, and the pages far smaller than real ones.

## The runs after that

Seeds 1 to 100,000 on a5c413c gave one failure, seed 71189. A chart in mid-rebuild listed a phone's write after later ones of
its next boots, for 0.9 s, while the event that links those boots was missing with its index. The chart was marked as rebuilding and
as possibly lacking entries. Two things were wrong. The checker had linked the boot to the wrong write, which aaddd08 fixes. And
`docs/internals/promises.md` said that such events go by position, which is not so when one of them has been moved. The same commit widened
that limit; the product was not changed. We looked at guessing the link from stamps, and did not: for a clone it could move an event
before something that its author had seen. `journal/independent-check.md` has the review of that change.

The same seeds on e001b5a broke no promise, in 8.5 minutes on 14 cores.

`journal/boot-order.md` has the fix to the product that followed.

## Deadlines

The simulator gave a site three minutes to recover, and a stalled outbox passed if any reconnect started it again. Now, once the faults
end, writes have deadlines and no connection may end. Processes can be paused, and disks slowed. A server that ignores `Waiting` is caught in
12 of 200 schedules.

| Fault in the product | Effect | Test |
| --- | --- | --- |
| A phone's patience was four times its handshake, for the life of the link | After one stall of 7 s, it waited 35 s on a dead server | `slow-handshake` |
| A fill replaced a run that a sync had queued | The server hung up on the phone, in 9 of 1,500 schedules | `run-replaced-in-a-sync` |
| Receipts shared a lane with paced copies | A stamped write stayed local for over 30 s | `receipts-behind-copies` |
| A power cut brought back a safe write, and its form was counted twice | The phone thought itself fuller, and broke custody | `phone/outbox_test.go` |
| Receipts, and the indexes that end terms, counted against custody | A full phone dropped a safe copy to hold them | `receipts-crowd-out-custody`, `phone/prune_test.go` |

The last two showed only when a budget stopped being an excuse for any lost copy. It now excuses one only if runs and records have filled three quarters of it.

My first deadline for *safe* was a flat 45 s. It failed sites with no custody, whose copies wait for a sync, and sites that were moving steadily through
a hundred four-entry pages, so it now grows with what there is to copy. It finds stalls, and says little about speed.

## Pages full of holes

A page with more than 16 holes was never copied out again. Within one disaster that lost nothing, since the phones that had undertaken to keep its pieces still did.
But a rebuild is meant to restore three copies, and here it did not. With 20 safe writes left on one phone, a second server's death and the loss of that phone took all 20.

Every stretch that came as a run of its own is now bound and given out, however many there are, so a page never has more runs than it came in.
Bodies from slices and essential parts are still left, where they are scattered: each would need its own seal, of about 350 bytes, and a span in every report.

## Runs with the deadlines

| Seeds | Failures | What they were |
| --- | --- | --- |
| 600,001 to 612,000 | 3 | The product twice: a link to a write that a power cut took, and receipts against custody. Once the simulator, which let a revoked phone reach the second server first. |
| 700,001 to 715,000 | 0 | |
| 800,001 to 820,000 | 2 | Both the checker's: it forgot that a restored image held a forgery, and it excused a write with one void stamp and one good one. |
| 900,001 to 918,000, on a18a3a3 | 0 | |
| 2,000,000 to 2,099,999, on 47042eb | 5 | Four were the product, below. One was the simulator, which gave two wiped phones' successors one name. |
| The same, on 45ac9b1 | 1 | The simulator's naming, not yet mended in that build |
| From 4,000,000, on e3ea961, stopped part way | 3 | Once the product: syncs waited 20 s for pages at a site with no custody and a 3 s period. Twice the simulator, which compared servers that had taken different writes. |
| 4,000,000 to 4,099,999, on ee6524e | 0 | |

| Fault | Effect | Story |
| --- | --- | --- |
| A second revocation of a server allowed entries that the first had voided, and they were not counted as missing | A false `caught-up` | `revocation-widened` |
| A request overtook that revocation, the phone withheld the run, and was not asked again | A gap that a connected phone could fill | `asked-before-the-roster` |
| A power cut kept a page, and took the opening of the term that had sealed it | Phones hung up at every sync | `page-outlives-its-sealer` |
| The backlog's copies waited for a phone that was not syncing | Minutes to be safe on a very slow link | `backlog-behind-syncs` |

The last took three tries, and its story failed in a new way after each of the first two changes. Moving the copies to the front of the syncs' lane was not
enough, since a phone that had been moved up kept its place for its sync. They now have a lane of their own. On the way it showed that one
upload had its turn before receipts, which then got no room in the smallest window.

18,000 clean schedules had said nothing of these: each shows about once in 100,000. More such faults are likely.

## After 0.2.0

The soak ran on fresh seeds all through this version's changes, rebuilt from the newest commit after every 4,000 schedules. Beside it ran a
denser draw, which is not kept: 50 to 90% of steps are faults, often from a deck of only three to five kinds, on 3 to 14 phones. Three of the four faults
below showed there first, in under half as many schedules. All four are older than this version.

| Fault in the product | Effect | Test |
| --- | --- | --- |
| Every request for a chart was answered, though the same chart was on its way | Nine phones asking twice kept a backlog's copies waiting for over 100 s | `server/chart_test.go` |
| A phone that learnt of a revocation in its welcome was not asked again | A good index stayed on the phone, and two servers gave different histories | `revocation-in-a-welcome` |
| Copies that were queued for a full phone were still sent after it declined, and queued again after its rest | One run was sent 26 times at a site of 14 phones, and writes were not safe after three minutes | `server/declined_test.go` |
| A receipt waited for keepers as long as they named anything, however slowly | With small budgets, writes stayed local for over 30 s: in 9 of 60 seeds of one story, and now in none | `receipts-behind-full-keepers` |

It also caught one change within a minute of its commit: resending a cut batch unchanged gave a false `whole` in about 3 of 1,000 schedules, until that was mended.

Six failures were the simulator's. Each has a story that fails under the old check.

| What it got wrong | Now | Story |
| --- | --- | --- |
| A clone had a write durably before its author did, and was lost | Excused only until the author has it | `clone-ahead-of-its-author` |
| An enrolment was held only by an exempt phone that no other knew | Excused only if all that held it are as unknown; the limit is in the promises | `witness-that-nobody-knows` |
| A large run that came and went between two syncs was not counted against a cut budget | It counts the most that was held at the end of a batch | `squeezed-before-a-sync` |
| A boot was held to a write that damage had taken from its outbox | It follows the write that it is linked to; the limit is in the promises | `clone-of-a-damaged-outbox` |
| A restored forger was said to lack an index that it had reported | The image remembers what the forger had named | `image-of-a-forger` |
| The first server was judged before a revoked phone had reconnected | It waits 15 s, and excuses nothing | `revoked-phone-comes-late` |

With those changes, 16 of the 17 mutants were caught in 400 schedules. The other, which lists an entry whose place is not known, was caught in 10 of 6,000, where
0.2.0 gave 26. Undoing the one change to the check of order left it at 10.

Two kinds of failure were not mended. Each is a slow site that was still moving:

- Where every phone had roamed to a 500 ms link, a write missed its deadline for *safe* while copies went out at a steady rate (seeds 9,224,612 and 9,387,477, and one of the denser draw).
  The deadline allows for the site's latency and not for a roamer's. I left it so, since a longer one might no longer catch what `backlog-behind-syncs` did. The first story, shrunk, fails in 12 of 150 seeds on 0.2.0, and in 8 now.
- A sync's message was built from a sheet that had been deleted, two minutes after it was replaced, so the server ended the connection.

## The last runs before 0.3.0

Of 60,000 fresh schedules on bd9d7f1, one ended with gaps that the phones could have filled. A page's index and essential bodies had rotted on the server
after they were absorbed. Each holder was asked for the rest alone, which could not be joined to anything, and was taken to have failed. The server now reads its own
parts when a join fails (`rot-between-stages`). That run and 80,000 more on the fix each also missed one deadline for *safe*, again with every phone on a 500 ms link
(seeds 15,041,681 and 16,054,235). The next section mends those.

## Uneven links

Both seeds, and the two like them after 0.2.0, had one cause. I had put the earlier two down to the deadline, which was wrong.

A roamer's link delays each message by anything from nothing to over 500 ms. The server reads the gap between a grant's two chunks as the speed of the
phone's radio, so one late chunk gave a phone the greatest weight, 50. Only an upload measures it again, and after a rebuild there are few. The same delays look
like a queue, so the window was mostly at its smallest, 12 KiB. A page of 500 bytes then counted as 25 KB, and closed the window to every phone until it
was answered. In seed 15,041,681 five of six phones had that weight, and the whole site moved about 5 KB a second.

Now a transfer to a phone weighs at most 2 while that phone's round trips run over 200 ms above its shortest. Three least grants then fit the smallest window.
Uploads keep their weight, and the planner's choice of holders is as it was.

Each story was played again with other seeds in its first line. Failures in 200 plays, or in 400 for the last row:

| Change | 15,041,681 | 16,054,235 | 9,224,612 | 9,387,477 |
| --- | --- | --- | --- | --- |
| None | 4 | 27 | 52 | 48 |
| A sync's small pages share a message, up to 4 KiB | 3 | 0 | 34 | 4 |
| Weight 1 while the channel's round trips are over 200 ms | 0 | 0 | 0 | 0 |
| Weight 2, likewise | 0 | 0 | 0 | 0 |
| **Weight 2 while the phone's own are 200 ms over its shortest** | 0 | 0 | 0 | 0 |

The last is the narrowest: on a long and steady link the gap can be believed, and a slow phone keeps its weight. The cost is that a phone which is
truly slow, and has just met a long queue, is sent more at once until its round trips shorten or the window shrinks.

The shrunk stories are `backlog-on-a-long-link` and `syncs-on-a-long-link`. They fail under only 8 and 4 of 200 other seeds without the change, so they will
drift; `flow/uneven_test.go` holds the rule itself. Seeds 18,000,000 to 18,079,999 broke no promise.

Drills on seed 9601, on ten cores of a busy machine:

| Rebuild, in seconds | Before | After |
| --- | --- | --- |
| `ridgeback` | 18.6, 20.1 | 19.0, 18.8 |
| `far-annex` | 10.0, 7.1 | 7.8, 6.4 |
| `mostly-slow` | 12.2 | 11.2 |
| The same at 250 ms, with 20 phones at 1 Mbit/s in place of its slow ones | 10.8 | 10.8 |

A build that logged each use of the lower weight logged none in one run each of `ridgeback` and `far-annex`. In the last scenario it did, around the end of the rebuild and after.

Wrong guesses:

- The log of 16,054,235 shows one small page to a round trip, and I took that for its cause. Sharing messages did cure that seed, but not the others, and is not kept.
- In the last scenario, the time to *safe* before the disaster seemed to double with the change, from 0.7 s to 1.4 s at p99. The old code then gave 1.0 s and 4.0 s on the same seeds.

Not mended: the window still takes such delays for a queue, and the planner still takes such phones for slow. With every phone roamed from the start of 10,000
drawn stories, the old code failed one and the new none. One of those stories missed the deadline for *stamped*, only in the builds that shared messages. I did not trace it.

## The last runs before 0.4.0

Soaks of a few thousand schedules had been clean, and I took that for enough. Two of 102,000, each on 30 machines for three minutes, were not.

| Commit | Seeds | Broke a promise |
| --- | --- | --- |
| `b438d2c` | 3,400 from each of 20,070,000, 20,080,000 and so on | 17 |
| `0b09acc` | 3,400 from each of 21,000,000, 21,010,000 and so on | 3 |

The first run's failures, by cause:

| Seeds | Cause | What changed |
| --- | --- | --- |
| 20,120,744, 20,241,622 | A page came to need proofs while an honest phone's symbols were on their way. They were refused, and never asked for again. | The server |
| 20,141,306, 20,252,589 | A phone that synced while the server could not read an entry counted as the freshest. | The server |
| 20,152,570, 20,192,980 | A chart hid entries while a gap waited for stragglers, with no new version. | The server |
| 20,090,795 | Damage erased a revocation, and the phone pruned a run that it kept for review. | The phone |
| 20,100,276 | A forged share, cut down to its good symbols, still fails its proof. With four phones of six lost or damaged, the write is gone. | The checker |
| 20,172,021, 20,200,030 | A check between two reports of one batch; a released copy that was undertaken again. | The checker |
| 20,152,008, 20,292,378, 20,321,064 | A phone that roams 500 ms away uploads 4 KiB a round trip. | The deadline was loosened. The crawl is not mended. |
| 20,352,480 | A retired phone lost its mark of that to damage, and took a write. A blank server that had not met it left the write out of an early chart. | Nothing then. The mark is now in the records of its key. |

For the last, I tried counting a damaged mark as a mark. It did nothing, since the record is gone once the store is opened again.
The mark is now in the two records that hold the phone's key, so damage takes both or neither.
The other three seeds pass after those changes, and were not traced apart.

So part of the fall from 17 to 3 is a checker that excuses more. The second run's three:

| Seed | Cause | What changed |
| --- | --- | --- |
| 21,212,813 | An entry rotted on the server unnoticed, and was found again after a phone's sync. That phone still counted as the freshest. | The server |
| 21,171,607 | Every phone ran an hour slow and outvoted the server, which then opened a term below its predecessor's. Writes of 0.7 s were listed before earlier ones. | Nothing at the time. Later, [the server](order-of-terms.md#which-clock). |
| 21,203,022 | A phone cut a forged share short, over a sound one of that length. The write is gone, with 234 sound symbols of 256, and the server says `gaps`. | Nothing at the time. Later, [the phone and the server](spoiled-shares.md). |

## The first soaks of 0.5.0

[The excuses were reviewed](independent-check.md#the-simulators-excuses-reviewed-for-050), and most were narrowed or taken away. These are the failures of about
60,000 schedules on ede3112 and of 36,000 on 11eb4ab. Each was traced on the commit where it failed.

| Seeds | Cause | What changed |
| --- | --- | --- |
| 30,033,562 | One server could use a spoiled share, and the other could not. | [The server](spoiled-shares.md) |
| 30,132,035 | An index that could not be made during a read error was kept with its failure. | The server |
| 30,081,938 | A long outbox had an eighth of the weight of photos' copies, and moved 24 KB in 28 s. | Passed on to the pacer's rewrite |
| 30,053,184 | A phone with a torn roster undertook a released copy again, and a cut budget took it. | The checker |
| 31,205,708, 31,301,282, 31,404,488 | Phones voted the stamps an hour ahead. `promised_until` was in their time, and a sync's date in the server's. | The server |
| 31,410,690 | The new check under wrong clocks dated a sync 8 ms too late. | The checker |
| 31,406,680 | The server did admit to doubting a phone's order, but by its number, since its roster had lost the phone. | The checker |

The last two changes, like that for 30,053,184, are the reviewer's own, and nobody else has checked them.

d25d86e excuses a server that is days fast and follows its phones, after a predecessor that was as fast. That was read by the reviewer, and stands: the
earlier term's number is a year ahead, and a server that has not heard of it cannot know. Seed 35,001,833 then showed the same limit by another road:
a server whose clock was before the kit went by its phones', which were an hour fast. So the check now asks the question itself: whether a server's
clock has been wrong, and the higher number really was ahead of the site's age. That change too is unreviewed.

All 55 mutants were run, with up to 1,500 schedules each. Four were not caught: three for want of a draw or a check, and one because it had stopped compiling.
Each of the four is caught now. The latest first catch was at seed 676.

About 55,000 more on bc0109a, and 1,500 on 49cd425, gave these. The last column's stories each fail without their change.

| Seed | Cause | What changed | Story |
| --- | --- | --- | --- |
| 36,000,706 | Symbols were counted as taken by page and asked for by block, so one block of a page that was sealed in parts never came. | The server | `page-sealed-in-parts` |
| 32,321,455 | A server put all of its own excluded run in review. The next, which had the run from it, took the valid entries into the history. | The server | `own-excluded-run` |
| 32,410,358 | An erased phone stored records again, from a server that had not heard. | The phone | `erased-phone-is-sent-records` |
| 32,331,390 | The time was voted ahead and back, and the earlier of two times was not the earlier page's. | The server | `promised-until-after-a-set-back` |
| 36,000,992 | A phone kept the longer of two lengths that both failed their proofs. It began with all of the shorter. | The checker, unreviewed | `two-lengths-of-a-forgery` |
| 32,463,022 | As 35,001,833 | | |

### A whole site on an uneven path

In seed 32,413,862 all ten phones have roamed, so each message takes up to 700 ms, and six have outboxes of photos. The site moves about 64 KB a second
without a stall, and a write behind a 220 KB outbox misses the 30 s for its stamp. The pacer reads the gap between a request's two chunks as airtime.
The story was played on the new pacer with 96 other seeds:

| Change | Missed the deadline |
| --- | --- |
| None | 4 |
| Long outboxes weigh as many as there are; 16; 256 | 5; 3; 7 |
| Requests twice as long on such a path | 3 |
| The path's wait is forgotten more slowly | 2 |
| That wait is taken off each gap | 3 |
| No phone is called slow while it and the best are both on such a path | 4 |
| The last two together | 0 |

With 96 fresh seeds and a deadline of 22 s, the last gave 8 against 15. So it helps, and is not the cure; it was not tried in a drill, and is not kept.
My first guess was priority, and the second row shows that it is the total rate. The deadline is as it was. [The cure](bugs/K29-whole-site-on-an-uneven-path.md) came later.

### 100,000 on e1f529d

| Seed | Cause | What changed |
| --- | --- | --- |
| 34,654,192 | **A false `whole`.** Receipts waited for a slow disk, so a phone held new writes back in silence, and its pings moved `as_of` past them. | The phone says that it has writes. |
| 34,524,779, 34,624,128 | A power cut undid a retired phone's deletes. The second stalled only because such a phone had just been made to refuse runs, and so its receipts. | It erases again at each start. |
| 34,644,516 | A phone had a page's essentials under two seals, and gave one server those that its shares do not go with. | It gives the page's own. Where two different phones have them, a server can still get the wrong ones. |

### 101,400 on e19739b

No promise was broken. On seed 35,852,446 the simulator itself stopped: a spare could not read its disk as it started, and only the real host knew to try again.
The checkers had changed since the last run, and [another reader](independent-check.md) found three of those changes wider than they need be.

### 101,400 on 66c024a

Seed 36,730,386 left a page missing that could be decoded. Its three shares were all signed by a revoked server, so all were doubted. Two were right, and the third for its first 76 symbols.
Every try cut all three to 86. [The start of one is now tried beside the others whole](spoiled-shares.md), and the story is `spoiled-share-beside-unproved-ones.txt`.

### About 100,000 on ed7ff70

Of 100,800 that were started, 89,600 were in batches that ran to their end. Four broke a promise, and **none of the four is mended**. Each fails on 66c024a too, so the clean run above was partly luck.
It is not yet known which are faults of the product and which of a checker.

| Seed | What the checker says | What is known |
| --- | --- | --- |
| 38,762,341 | A server says `caught-up` without a write that a phone has had for 8 s. | The shortest story still clones that phone, and the server is hearing from one of the two. |
| 38,890,263 | A chart is called `caught-up` without a write that a phone has had for a minute. | Not diagnosed. |
| 38,854,270 | A safe write is on only two phones, with too few symbols, though no fault took a copy. | Not diagnosed. |
| 38,951,874 | A write stays absent, though the right symbols of a spoiled share would make enough. | The same message as 36,730,386. Not diagnosed. |

## Could a soak be several times quicker?

Not cheaply. `BenchmarkDrawnSchedules` took 0.59 s for each of 60 schedules, and its profile is flat.

| Where | Share |
| --- | --- |
| Checking a server's word against the record | 21% |
| Verifying signatures; making them | 18%; 4% |
| Building messages, with their symbols and seals | 13% |
| The rest of the servers and phones | Most of what is left, none of it over 12% |

A cache of verified signatures could give 1.2 times at best, and would need a hook in the one function that decides whom to trust. It was not built.
The one change is that the record no longer copies bodies in order to compare them, which had been 4%. So 100,000 schedules take about 17 hours of one idle core.

The soaks that followed ran on a busy machine, at 0.8 to 1.0 s of CPU a schedule. [What they found](bugs/carried-writes-in-the-first-soak.md) was all new since 0.6.0.

| Commit | First seed | Schedules | Failed |
| --- | --- | --- | --- |
| 75b72a97, before its rebase | 96000000 | 3,749 | 0 |
| 7fe241f5 | 97000000 | 12,493 | 19 |
| e4f375df | 98000000 | 2,096 | 2 |
| fbdf53ca | 99000000 | 1,744 | 0 |
| b03c394d | 100000000 | 2,275 | 0 |
