# Knowing which charts a phone is behind on

## The problem

The app filed its charts from pages, and a server sends only the pages that fit. A phone that missed some noticed a skipped
count in a chart, but not a chart's missing end, nor a chart that it had never met. `web/test/speed/closed.js` shows it on 0.3.0:
closed for 591,000 of 1,182,000 events, the board had 154 patients against the server's 89, and was still wrong nine minutes later, with no warning.

Phones are also to keep only about a day readable, so pages cannot be the source of a chart at all.

## What a phone compares

| Option | Why not, or why |
| --- | --- |
| Positions: "my chart covers these spans" | Every chart's coverage changes with every sync, and must be worked out from which runs were read after it was first followed. That bookkeeping was the fault. |
| A count and a chain head on each line | A phone that drops old notes cannot recompute a head. It is also 8 bytes or more that do not compress, on about 150 lines every 4 s. |
| **Spans of the entity's own counts** | Each entry already has a sealed number in its chain. A whole chart is one span a term, an entry that is met twice is counted once, and a request can say exactly what is held. |

Heads are in the list under one hash. No phone uses it; it lets a list be checked against a history.

The same numbers fixed the claim of what a write had seen. The engine had claimed what it held, and under an open form the app does not
read long runs. Now the app derives the claim from the chart itself: between two entries whose counts follow on, there is nothing.

## How it crosses

Changes are one small number for each line of the old list, deflated, and the signature is checked on the result. At 60 writes a
second with about 1,050 lines, an answer averaged 433 bytes (50 answers, in memory). The whole list was 14 KB for 1,471 lines.

A list is always a few entries ahead of the last sync, or behind it. Going by the newest would call several charts behind at every
turn, and fetch entries that the next sync brings anyway. So the app goes by the last list but one. A test holds it to no charts
fetched and no warning while it keeps up.

Charts cross deflated, not in the page codec, which needs consecutive positions. Adapting it was not tried. A ward and the summaries
of all the others took 1.6 MB, after 240,000 events.

## What the seeded test found

`internal/service/app/closed_test.go` compares every screen with the server's own fold, at every step of catching up. Each of these was my mistake:

- A unit's receipt in an old page, whose transfusion was in a page that the phone lacked, put a used bag back in stock. The list now takes a chart off the board on its own word.
- An entry that an index had named stayed "missing" after the server left it out as old.
- An answer about one chart was taken as proof, though the chart's alerts rest on units and on other wristbands, even after a merge is undone.
- Dropping old notes changed an alert that names every record written during a mistaken merge.
- A wristband that was only looked up was taken to have no past, so a merged chart passed as whole without it.
- "The phone has read every page" vouched for a chart whose card had since been dropped for room.

Chromium found one more. A server gave out a list for 3 s, so a phone that opened just after a bulk load was wrong and said nothing. I had
seen the same in the seeded test, and put a pause in the test. The pause is gone, and a phone that has been out of touch now gets a new list.

## A wrong guess: open alerts

I first kept every chart with an open alert on the list, so that inboxes would match too. The generated site acknowledges nothing, and
transfuses at random, so a new phone was behind on 3,289 charts. A real site that ignored its inbox would go the same way, more slowly.

| Listed | Joining, 591,000 events | Opening after 591,000 more |
| --- | --- | --- |
| Every chart with an open alert | 35.6 s | 95.4 s |
| Patients in care, and units | 10.5 s | 17.5 s |
| 0.3.0 | 29.2 s, wrong in silence meanwhile | Never |

These are single runs in Chromium on loopback, on a machine with a load average of 25 to 60 on 32 cores. The second also has the cheaper fold below.

## What an open app costs

The aim was a tenth of 0.3.0's writes to disk and half its CPU. **Both were missed.** Each row is one run of `closed.js`, for 240 or 300 s at 60 writes a
second, on a busy machine. It counts all of Chromium's processes.

| History | Other holders | Build | Written an hour | Of a core |
| --- | --- | --- | --- | --- |
| 1,182,000 events | 2 | 0.3.0 | 3,524 MB | 16.1% |
| | | Every open alert listed | 703 MB | 29.5% |
| | | With the cheaper fold | 691 MB | 14.9% |
| 236,000 events | 2 | 0.3.0 | 2,109 MB | 10.0% |
| | | Drawing less, too | 695 MB | 14.8% |
| | 20 | 0.3.0 | 2,104 MB | 10.1% |
| | | Drawing less, too | 371 MB | 9.3% |

These runs were too short to be sure of holding a save, and understate the writes: see [the app's costs](app-costs.md).

The new build's cost no longer depends on the history, and does depend on how often the phone is a keeper. So I infer that most of what
is left is the engine's: a strict IndexedDB transaction for each small run, five a second at a site of four phones. 0.3.0's cost did not vary so, and I
did not find out why. The browser was not profiled. The fold also does much more than it did in 0.3.0.

Opening took 1,648 ms at the median (1,868 at worst), against 0.3.0's 1,676 (1,835), side by side. But the slowing came out at 2.7 and 3.6 times, not 4, so
that does not show 2 s to be met. Nothing here made opening quicker.

- **Saves.** Each chart was rewritten whole every 15 s. It is now deflated, gains a frame at each save, and is compacted when it has grown by half.
  Saves are held to 16 KB a second, since what they leave out is filed again from the engine's runs. Charts from the server and the phone's own writes are saved at once.
- **Folds.** Counting doses against orders had made the fold nine tenths of the app's work. Natively the app took 19.6 s of CPU in a run that
  was cut off before its 400 s of traffic had ended. With amounts parsed once, and a long chart's doses waiting up to 12 s for their line, 200 s of traffic took 2.2 s. I did not time those two apart.
- **Scope.** The engine no longer cuts pages down to the ward. That had been kept so that an offline write could claim an old move, which the chart now does.
- **Drawing.** The board was drawn again for every run that was filed, whether or not a line had changed. Stopping that showed no gain.

## Catching up, measured

One run each of `web/test/speed/closed.js`, in Chromium on loopback, on a busy 32-core machine.

| Case | Result |
| --- | --- |
| Joining a site of 591,000 events, until the board is the server's | 10.5 s |
| Opening after 591,000 more | 17.5 s |
| Open for 15 minutes at 60 writes a second, among 22 phones | 756 MB written an hour, and 8% of a core |
| The same among 4, where it keeps copies of most writes | 716 MB, and 10% |

Most of that is the saves of the charts, which are minutes apart, so shorter runs can show half as much.
