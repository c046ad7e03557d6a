# Browser tests that could fail by chance

CI failed in `losses.test.js` with 1,524 records missing, where the test assumed a multiple of 51. We read every browser test for
assumptions of that kind, and then tried to make them fail.

## What failed

| Test | How often | Cause | Change |
| --- | --- | --- | --- |
| `losses` | Of 14 set-ups, one lost 1,020 records, and two had indexes of part of a lost page | The surviving phone was there while the history was written. It kept whichever small copies and indexes it had been chosen for, until a sync released them. That would explain six more records, though we never saw that number again. | The survivor joins once the pages are closed. The expected counts come from the export. |
| `unheard` | 2 of 8 runs | A route was added while signing in loaded the page again. A small script lost such a route once in 45 tries. | `openConsole` waits until it is signed in. |
| `due` | 3 runs | The server stopped in the third of a second between a list that gave a chart to the ward and the fetch of that chart. The app rightly said that it was behind. | `checkedWithServer`, which `closed` needs too |
| `erasing` | Once | It read the phone's databases with no wait. A saved record leaves the outbox, and its chart is stored up to 15 s later. That is from reading: three probes never met the gap. | It waits for both. |
| `rebuild`, on the native engine | Once, with pauses | **A real fault.** A chart was answered just before the last phone was heard, and said so for good. The app asked again only when a sync changed the site's standing, which was `whole` before and after. | `TestAChartsDoubtDoesNotOutlastTheSites` |
| `standby` | Never, but it took 4.7 s of its 5 in one run of 15 | It compared two times that each include Chromium's random delay of a socket, of up to 5 s. | That wait is measured and left out. The native run has none, and counts everything. |

The standby's test is still timed by a real clock. Its largest difference in 16 runs since was 3.3 s, with 10 to 13 files at once on 8 cores.

## Precautions, from reading alone

- A press returned before its screen was drawn, so the next check could pass on the last screen. The app now sets `aria-busy`, and a press waits for that to end.
- A mouse's click is lost if a banner moves the button between its halves. The tests capture the pointer, as a touch does.
- The daily report is of "today". From 23:00 UTC until midnight the tests run in Lima's zone. `TEST_ZONE` chooses another, to try other times of day.
- A slip's code is random, and the camera saw one still frame. It now sees three. None of 311 slips failed on the one.
- `P-0` and `P-1` could occur inside a random code. A hub's port could be given away while it was off. A slow run could reach the idle lock.

## What found them

| Method | Found |
| --- | --- |
| The whole suite five times, at two to seven times CI's load | `due` and `erasing` |
| Pausing servers and native engines at random for up to 0.6 s, with waits that poll every 30 ms | The real fault |
| Pausing browsers too, and delaying each call to the engine | Nothing |
| 341 runs of single files | `unheard` and `due` |
| Printing the value that a check depends on, over many runs | `losses` and `standby` |

We expected most failures to be reads with no wait around them, and only one was. We took `due` for a matter of zones, since it first failed in
a sweep of them, and it was not. Looking at a value's spread was the cheapest method: it shows a near miss that a pass hides.

The last cause showed late in these runs, so rarer ones may well remain.
