# Whole missions

Shares had been tried on sites whose staff never changed, and the longest drill had never been judged. This is what full-size
missions showed once the drill could replace staff. [The figures](keeping-shares.md#how-many-phones-proved-enough) come from virtual machines of 8 cores
with nothing else on them. The scaled-down runs were on a machine with a load of 60 to 150.

## The stall that was not one

Six weeks at 16 MB had stopped at 1.6 of 16.8 million events. On 0.4.0 the same drill now ran to the end, and passed: the night's
25 phones were too few, and the day's 27 finished it in 25 s. The earlier stop was the drill skipping time, as we had guessed.

The promise ending about ten hours back is no stall either. A 16 MB phone keeps seven pages readable, and twelve close while the other
shift is away. A set with one night phone needs those plain, since no share may be over a quarter of a page. To close the gap, the
window would take 42% of the room in place of 20%, and by arithmetic k would rise by half. We did not build that.

But the server of that drill took **3,792 MiB**, and no scenario with enough phones had shown it. With enough for the essentials alone, every page is held
in about 2,000 stretches. Each sync kept two lists of them for its phone, over 40 MB, and the census made a third each second. We first suspected the pile of
symbols; a heap profile showed it to be 3 MB at an eighth of the size. Such a page now counts as one gap, and its lone bodies are counted and not listed.

| Six weeks, 16 MB, seed 7202, the same site | Server's memory |
| --- | --- |
| 0.4.0 | 3,792 MiB |
| With no list for each phone, and other changes of the same day | 583 MiB |

## Charts in use at night

`six-weeks-pockets` had given its charts in 15, 36 and 78 s. We expected the directory or the planner, and changed neither. A six-day
site gave 95 s and then 7 s, so we logged every refusal. The 32 sampled charts were there by 7 s. The late figures were single reads, long afterwards:

1. A phone that came out of a pocket with an outbox took every early chart away until that was in. Phones do that all night.
2. A patient who was discharged during the rebuild was no longer in use, and such a chart waits for the roll call. With 70 of 180 phones on the site, that took five minutes.

| How the roll call could end sooner | Verdict |
| --- | --- |
| Once k phones are heard | No. Any k return the pages, and say nothing of the others' outboxes. |
| Once no phone has turned up for half a minute | No. At a small site, dozing phones are often further apart. |
| Keep it, and ask for a majority | It would ask for 21 phones that are in other people's tents. Staff who left with no word make it worse. |
| **Once most of the phones that wrote in the last hour are heard** | Chosen. It costs no bytes, and one page's reading. It applies to a shift of ten or more that ended within four hours. |

With that, and a gate that stays open once a chart has been given, the same scenario gives its charts in about 6 s. We did not time the two changes apart.
`waiting_for_phones` stays 0 meanwhile, since "any 5 phones" would read as false beside "open 80 more". The roll call has a field of its own.

## Twelve weeks

The drill ran out of its 32 GB while it saved its record, so we ran the site's 180 folders as real processes. A blank server got all 33.6 million events
with the first one's fingerprint. Yet every page had been coded, where the phones could afford about 1,400 of 2,052, and the thinnest had 473 symbols, not 516.

The server had paused four times, and each pause starts a new term. The 527 phones that had left were then "unheard", and were counted as room that might come.
A real site would do the same for a day after every restart. Now only phones that have been heard pay for a page. The price is that a night shift which cannot afford a
new page by itself keeps it plain until the morning. The full-size run takes 36 minutes to prepare, and was not repeated; a site of 36 phones at 11 MB was run after the fix.

That site was full for about its last three weeks, and lost no safe write. But its old pages still wore down, to about 485 symbols, and the thinnest to 337.
We first blamed the outboxes, which grew past the budget. That was the smaller part. Staff who leave with no word count for a day beside those who replace them,
so for that day the site coded pages for a staff a quarter larger than it had, and that cannot be taken back.

Twelve phones of 400 KB, full, with three replaced at once four times over, gave these for the 65 pages that were sound at the start:

| Change | Fewest symbols at the end | Pages coded |
| --- | --- | --- |
| None | 436 | 97 |
| Stamped writes take no more than a 64th of the budget from the room | 431 | 96 |
| A newcomer adds no room while a phone has been silent since it came | 521 | 80 |
| **Both** | 551 | 78 |

The price of the first is that a full site's folders pass their budgets by their outboxes sooner. Giving newcomers only the pages that rest on symbols changed nothing, and is not kept.
A leaver who is still heard after the newcomer has come is not caught, nor is a restart on that day remembered. The 36-phone site was not run again.

## Smaller things

- A soak found a false k. A busy sync leaves out the page that is being filled, and also left out old entries that a blank server had not yet made into pages. It showed in 3 of 120 variants of the story, and in none after.
- With 437 phones on the list and 70 at work, the generator's search for an author gave one phone about 6% of the writes. That probably explains the folders of 18 MB at a budget of 16, and of 141 MB with photos, since an outbox may pass the budget: at 36 phones the peak was 16.5 MB before the fix and 15.7 after. The 180-phone rows were run before it.
- In the twelve weeks' rebuild, `waiting_for_phones` said 47 until the end, though no more phones were needed. By reading, it counted pages whose entries were in outboxes, and was not worked out again when they came. Both are mended, with a test of the planner; the twelve weeks were not run again.

## The night shift alone, measured before 0.5.0

`six-weeks-pockets` has 110 phones away, and the other 70 mostly in pockets. Every closed page came back, and the server ended `caught-up`.

| Seed | Charts in use | All pages | Air in use | Ratio; the target is 1.1 | Server's memory |
| --- | --- | --- | --- | --- | --- |
| 7201 | 5.7 s | 186.5 s | 171.6 s | 1.09 | 517 MiB |
| 7231 | 6.1 s | 185.4 s | 171.6 s | 1.08 | 471 MiB |
| 7233 | 6.2 s | 183.6 s | 171.8 s | 1.07 | 449 MiB |

The phones' large turns alone take 165 s. Against that the ratio is 1.11 to 1.13.

## New staff, and an upgrade, measured before 0.5.0

| Trial | Result | Command |
| --- | --- | --- |
| All 180 phones leave over six weeks, a quarter each week, with no word to the server. In the simulator, with 288 writes in 18 pages and a week of 43 s. | A blank server gets every write. All were in shares alone, and it would have taken 44 phones to lose one. | `go test ./internal/harness/sim -run AllPhonesAreReplaced -staff 180 -mission 8301 -v` |
| 36 phones with 60 photos a day, six weeks, 51 leavers. Only the server is lost. | Every safe write came back, and outlives two more phones. 604 that never became safe were listed as missing. | `bench/mission.py --days 42 --phones 36 --photos 60 --shifts --turnover --spare-all`, seed 7262 |
| 36 phones of 11 MB, twelve weeks, 105 leavers. Room runs out, and a quarter of the writes never become safe. | The same, with 28,353 listed. The thinnest page had 337 symbols, where 258 decode; that was before [newcomers' room was held back](../docs/internals/design.md#shares-and-room). | The same with `--days 84 --mb 11` and no photos, seed 7261 |
| 180 phones of 16 MB, twelve weeks, 527 leavers | All 33.6 million events came back, with the same fingerprint, on a server that took 1.2 GB. The drill needs over 32 GB for this site, so it was not judged: its folders were run as real processes. | The same with `--days 84 --mb 16` and 180 phones, seed 7214 |
| A site of 0.3.0, with 12 phones and 48 pages, loses its server and two phones 0 to 15 s into the upgrade. | The same fingerprint at all ten moments: before, while and after copies gave way to shares. | `bench/upgrade.py EARLIER LATER` |
