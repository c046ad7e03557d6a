# Keeping pages as shares

Whole copies made a rebuild wait for particular phones: at two weeks, 30 of 180 left 8% of the history missing. `share-code.md` chose the
code. This entry is about who is given how many symbols, and when anything may go. All runs were on a machine that others were using.

## How many symbols

**A fifth, not a quarter.** The cap on one phone is a quarter of the 258 symbols that decode, which rounds down to 64. Four phones then have 256, so
the promise needs five. Five phones with 52 have 260. The other bodies therefore get 52, for the same k and 19% fewer bytes. The essentials keep 64.

**Steps.** Cutting a share means writing it again, so a phone that followed its room symbol by symbol would rewrite 40 MB some thirty times in six weeks.
It steps down a ladder of about a fifth at a time. `TestFewPhonesAreEnoughThroughAMission` plays the real planner with no bytes: 180 phones in shifts of 110
and 70, a page of 370 to 450 KB an hour, and a quarter of the staff replaced each week.

| Budget, day | k; for the essentials | Target | Longest report of shares and duty | Sent to each post | Written again |
| --- | --- | --- | --- | --- | --- |
| 64 MB, 3 | 5; 5 | 5 | 68 B | 5.7 MB | 0 |
| 64 MB, 14 | 5; 5 | 6 | 68 B | 34 MB | 0 |
| 64 MB, 42 | 13; 7 | 20 | 144 B | 106 MB | 83 MB |
| 16 MB, 14 | 20; 10 | 28 | 149 B | 22 MB | 24 MB |
| 16 MB, 42 | 52; 26 | 86; 43 | 130 B | 41 MB | 56 MB |
| 64 MB, 7, with 6 and with 12 phones | 2; 2 | 2 | 76 B | 34 to 39 MB | 0 |

"Sent" includes what each newcomer is given. With syncs every four hours in place of twelve, the last 16 MB row had k = 63.

**Cutting late.** We first cut only as many shares as room demanded, the oldest first. In a test whose history grew by a step each sync, one phone had seven
different counts, since the oldest were cut twice while others waited. Longest first did not cure that. Now a share that is one step above the level waits
until its room is needed, and any longer one is cut at once.

**Our wrong guess about plain copies.** We took the plain copies that a phone could not yet be released from out of its room for shares. A keeper with four new
pages then stepped down for good, for copies that were gone a sync later, and k was 14 where 13 fitted. A page that is about to get its shares is now left out.

## Pages that are sealed twice

A report cannot list a thousand seals. It has a sum of them for each layer and count, and the question was what to do when a sum is wrong.

| Option | Cost |
| --- | --- |
| The phone lists its shares, and the server remembers the odd ones | About 25 KB up, by arithmetic. The server must then predict every later report from that list. |
| The phone lists the shares in the spans that the server names | No memory, but kilobytes in every report while a rebuild has gaps |
| **The server lists its seals, and the phone sums the others apart** | 9 bytes a page, once. The server's check stays a pure function of one report. |

Only the last was built. Shares that are not proved yet count against repair, and not towards a release. Otherwise one odd page would have every other copied again in plain.

## A full site

The first version fitted each phone's level to all the pages. A full site goes on stamping, so pages go on closing, the level falls below what is twice, and each
newcomer gets less of the old pages than the leaver had. We found that by reading, not by a test. It took three rules:

1. A page is coded only if the phones' rooms afford it beside all the earlier ones.
2. New writes' copies leave a newcomer's room for its shares.
3. They stop when a thirty-second of the site's room is free. A rule for each phone would not do: every newcomer's spare room would fill with new writes, until no leaver's copies had anywhere to go.

In `TestWhenRoomRunsOutItIsNewWritesThatStopBecomingSafe`, 469 of 1,536 writes became safe, and all of those outlived two whole changes of staff, the server and two more phones.

Shares also broke an old rule. Lost copies left a quarter of each room alone while any phone was unheard, and a phone full of shares has a sixth free. So after
a rebuild at six weeks the tail would never have been copied again. The quarter is now of the room that shares leave.

## A large site that stopped stamping

`ten-times` crawled from 7.6 million writes on, and then stopped. We first blamed full phones, but with a quarter of the budgets it passed 2.7 million
with three quarters of its phones nearly empty. We also blamed phones that sync early at 2,000 loose runs, but they gain about one run a round.
A profile at 6.2 million put 86% of the server's thread in the census.

The census added each phone's copies to a running count, and went over that count each time. This history has no sync until its end, so it has no shares,
and each phone keeps short stretches from all over it. One sweep over the ends of all the stretches gives the same answer.

| `BenchmarkScatteredCopies`: 2,000 phones, 50 stretches each, on a shared machine | One by one | One sweep |
| --- | --- | --- |
| The census | 2,389 ms | 54 ms |
| The exposure in `status` | 1,071 ms | 318 ms |
| What is unsafe, of the whole history | 611 ms | 50 ms |

All 12.2 million writes were then stamped, in 247 s and in 224 s. The history's one sync is still slow, since every phone is due its shares of 743 pages.
In a profile, the server's thread spent over four fifths of its time tallying afresh for each batch of plans, and the workers three quarters of theirs reading
and wrapping pages that the coders' 16 MB cannot keep. With 256 phones syncing at once, one passed the drill's two minutes. With 32, the first 68 were
done in 66 s, which would be half an hour for all. We did not run it to the end. A tally that is kept between plans is the next thing to try.

## Airtime at 60 writes a second

`ridgeback-wifi`, for 300 s with no fault (`lead_in_s` 300), one run each. The limit is a third.

| Slow phones are sent only shares… | Airtime | Of it, to slow phones |
| --- | --- | --- |
| if they are known to be slow and two pages have closed quickly | 54.3% | 26% and 63% in two half minutes of another run |
| also judging the rush from the page being filled, and timing a link that was never measured | 29 to 65% by the half minute; stopped early | 6 to 41% |
| timing every link by its shares, in each sync of a rush | 33.1% | 8.7% |
| **the same, and any author's acknowledgement of a receipt waits for its next message** | **31.0%** | about 9% |

The last row is another seed, on a later build that also sends the directory. By the classes of turn, its own change is worth about one point: fast
phones' small turns up fell from 3.8% to 2.8%. The last two rows had the same time from write to safe, 376 and 384 ms at p99.

We had assumed that the server knows who is slow. It knew 6 of the 20. A link is timed only by a long transfer, and in this drill most had last been timed while
the clock was skipping; real staff walk to the far tent. So a sync in a rush now has two halves, and the first is what the phone gets in any case.

Where the 33.1% goes: pages and shares to fast phones 13.1; their writes, receipts and pings 7.4; the same for slow phones about 8.5; and slow phones' shares about 4.

Not done:
- Ward phones are still sent whole pages, about 2 points. The server cannot cut their slices, and sending them nothing would make their scope mean nothing in a rush.
- Slow phones' pings are about 2 points. Fewer would delay the roll call after a restart, which waits for the last phone.

The price is paid afterwards: when the rush ends, slow phones fetch their readable day, which took 55% of the channel in the half minute that we saw, behind all other traffic.

## The upgrade

The released binary of 0.3.0 filled eight phones of 700 kB with 25 small pages. We upgraded the server and six phones, destroyed the server 2.5 s
later, and started a blank one with all eight. It had the same fingerprint, stated k = 2, and each folder that we looked at had gone from 560 to 348 KB. Another blank server then
rebuilt everything from three phones. `TestWholeCopiesGiveWayToSharesWithNoMomentOfRisk` checks every page at every report of such an upgrade.

## What it costs the drill

Coding was 3.9% of the processor while Ridgeback's history was prepared (20 s of `perf`). Cutting the ward phones' slices was 47%.

## How many phones proved enough

These drills used seeds that nothing was tuned on, virtual machines of 8 cores, and builds between 0.4.0 and 0.5.0. The sites write 400,000 events a day at 180 phones.

A quarter of the staff leave each week with no word, and are replaced. All sites but that of 6 phones work in two shifts, whose phones are away between them.
The server dies at 03:00. The drill tries 100 drawn sets of k counted phones against their disks. It then loses every phone but one such
set, and rebuilds from that. No draw fell short, and every rebuild kept every promise.

| Site | k | Target | For the essentials | Rebuilds, each from another set | Seed |
| --- | --- | --- | --- | --- | --- |
| 64 MB, 3 days | 5 | 5 | 5 | 3 | 7221 |
| 64 MB, 2 weeks | 5 | 6 | 5 | 3 | 7226 |
| 64 MB, 6 weeks | 13 | 20 | 7 | 1 | 7228 |
| With 300 photos a day, 3 days | 5 | 5 | 5 | 3 | 7224 |
| With photos, 2 weeks | 5 | 8 | 5 | 3 | 7227 |
| With photos, 6 weeks | 17 | 22 | 9 | 1 | 7213 |
| 16 MB, 2 weeks | 17 | 28 | 9 | 3 | 7225 |
| 16 MB, 6 weeks | 52 | 86 | 26 | 3 | 7215 |
| 6 phones of 64 MB, 6 weeks | 2 | 2 | 2 | 3 | 7222 |
| 12 phones of 64 MB, 6 weeks | 2 | 2 | 2 | 3 | 7223 |

- Photos are [apart from k](large-bodies.md): k phones returned few of them.
- A 16 MB phone keeps about seven hours readable. That is less than has closed since the day shift left, so the last ten hours need more
  phones, or the night's. `promised_until` says so.

```sh
bench/mission.py --days 14 --mb 64 --shifts --turnover --draw 1 > mission.json   # and --photos 300, or --phones 12
lifeboat drill mission.json --seed 7226 --site sites
go run ./bench/draws sites/site-* > shares.csv
```

## What shares cost, on fresh seeds

With all phones present, against the same build with `custody.Site.Codes` false. The target is at most 3% more.

| Site | Settled, with; without | On the air, with; without | Seeds |
| --- | --- | --- | --- |
| `ridgeback-wifi`, the median of three | 26.1 s; 27.7 s | 37.4 MB; 39.0 MB | 7241 to 7243 |
| `six-weeks` cut to two weeks, one run | 79.1 s; 81.4 s | 133.9 MB; 135.7 MB | 7245 |

Without shares, that second site states k = 132.
On an ordinary day at 60 writes a second, `ridgeback-wifi` uses 32.5% of the air, against a limit of a third (`lead_in_s` 300, seed 7244).

## Shares against whole copies, on fresh seeds

![With up to four phones, copies return up to 79% and shares 10%. From five, shares return 99.8% and copies 85%.](enough-phones.svg)

The mean of 100 draws from all 180 phones, at two weeks and 64 MB, with no change of staff (seed 8208). `bench/plot_draws.py` draws it from `bench/results`.

| Phones that answer | 1 | 4 | 5 | 10 | 20 | All 100 draws first whole at |
| --- | --- | --- | --- | --- | --- | --- |
| Shares | 7% | 10% | 99.8% | 100% | | 10 |
| Copies spread over the shifts | 37% | 79% | 85% | 97.4% | 99.9% | 25 |
| Earlier copies | 28% | 66% | 73% | 90.5% | 99.1% | 38 |

- **With fewer than k phones, copies win.** Shares then return only what is still readable.
- Eight of the 100 sets of five were not whole. The worst lacked 2.8%, which is what was written after the day shift's last sync. That is not promised of a set with no phone that has synced since.
- "Copies spread over the shifts" is this product built with `custody.Site.Codes` false, so that only shares differ.
- "Earlier copies" is commit `8a6e0d8`, with the custody of 0.3.0, at a quarter of the size: 3.5 days and 16 MB. Its pages are also about a fifth larger.
