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

## A second failure: the shared disk

CI then failed in `bedside.test.js` ("order sets, critical limits and the bar of buttons"), on a fresh machine, and its output was lost. That file is among the first twelve, which started just after apt and the builds.

| Guess | Test | Result |
| --- | --- | --- |
| The Dose form is drawn from a chart that is in doubt for a moment, and so lacks its shortcut | Reading the chart every 30 ms through 1,000 writes, and 800 checks | No doubt after the first second of a phone's life |
| A setting is refused just after the server starts | 35 new sites | None was |
| Too little processor, or a pause | About 80 runs at a load of 200 to 700, some with pauses of up to 1 s in the server, the engine or a browser's process | All passed. The dose's check mostly took 0.2 to 0.4 s of its 3. |
| A slow disk | A probe synced a small file twice a second, and saw none over 0.5 s in its first 13 minutes | We dropped the guess, wrongly |

What found it was repeating the test's steps on one phone, a new patient each time, which spares the 20 s of joining. One round in 63 failed.
The dose's check had used its 3 s, and the form said that it had not been able to check the chart with the server. In the five seconds before that, the probe's syncs took 0.5 to 1.1 s.

A phone sends nothing, and reports no answer, until its disk has synced. A server does the same. A check is two round trips, so it can wait for five syncs in a row.
We then slowed Chromium's syncs alone:

| Added to each sync | Slowest check | The test |
| --- | --- | --- |
| 0.3 s | 1.5 s | passed |
| 0.6 s | ran out twice, and 2.6 s on the dose that matters | passed |
| 1 s | ran out five times | failed at the same line |
| 1 s, with the files in memory | | passed 3 times of 3 |

We cannot know that CI failed in this way, but nothing else made the file fail. Any test that fills in a form was open to it.

| Option | Why, or why not |
| --- | --- |
| Press again when a form says that it could not hear | It is a retry, and would hide a form that always warns. |
| Let a check's questions and answers pass the disk | It is the better product on a phone with slow flash, which now gets a needless question. But it changes the rule that nothing is sent before it is durable, and the warning is true. It is left open. |
| **Keep the tests' files in memory** | Chosen: `npm test` runs through `scripts/in-memory`. These tests kill processes and never cut power, so a real disk showed them nothing. |

A machine with under 16 GB free in `/dev/shm`, or with `TMPDIR` set, still uses its disk.

## A question with no phone to ask about

About 250 runs of 56 files, many with pauses or delays, failed once: `afterfire`, with the server paused. **The fault was the console's.**
It offered "Show what it wrote" before its first status had filled the list of revoked phones. A press in that moment asked about nobody, and was refused.
Delaying that status by 2 s failed the test in the same way. The card is now hidden until it has a phone, and the test checks that as the screen opens.

## A change of kit that signed its operator out

`kit.test.js` failed once at a load of 200: "The kit is changed" never showed. The page's state was not kept, so the cause is from reading. **It is the console's,** and there are two ways to it.

- A restarted server holds a request with an older sign-in until a phone has come, and then checks it again. If the change finished meanwhile, that status was refused, and the console reloaded, though it had a new sign-in by then.
- The old server could refuse the sign-in with the new kit, and restart before the next request. The new one then ended the old kit, and with it the only sign-in that the browser had.

Either way the kit was changed, but the operator lost the list of what to do next, such as replacing the phones' certificate.
Now the step is not done until the browser has signed in, and a refused status reloads the page only if the browser is still signed out afterwards. The test forces the second order with a refused status in it, and fails without the fix.

## A reload between two workers

With random pauses in the server, one whole run of the suite failed in one place: in `falseapp.test.js`, the app stayed at "Opening…" after a thief's worker had been installed.
In 24 more runs, the test always reloaded while that worker was still taking over, though none of them hung. It now waits for the takeover. That the takeover caused the hang is a guess.
Our own worker skips its wait only on a phone's first release, or over a worker of an early one, so a user could meet this only by reloading in that moment.

## A port that was taken

`care.test.js` failed once on an idle machine, just after a whole run had passed: its first server found its reserved port in use. Who had it was not found.
The reservation was an idle connection on a port that the system had chosen. That keeps the port from those who ask for any, but not from a Go test whose server comes back to the one that it had before.
The browser tests now choose from a range of their own, below the system's, and hold a twin of each port as its lock. Twelve processes that took 90 each at once got 1,080 different ones.

## Counts, with pauses and under load

| Runs of a test file | Failed | Causes |
| --- | --- | --- |
| 194, at a load of over 100 | 0 | |
| 97, with 64% of the processes paused at random | 7 | See below |
| 97 more, unpaused, after those fixes | 0 | |
| 97, with the whole tree paused | 4 | Two timed a standby across a pause, and now leave pauses out. Two met N3503, on a build before its fix |

Of the seven, one came from an option of the hunt's own (`--test-force-exit`), which also dropped tests and was removed. Three were the tests' faults: a detached element was measured, either of two silent phones could be named, and a finding could come at the second press.
In the last three a form warned, rightly, because its server had been silent for 3 s. [N3950](bugs/N3950-browser-tests-and-a-silent-server.md) allows for that.

## Counts, with each kind of delay

There are 98 files. The machine's load was 100 to 250 throughout, so none of these runs had CI's quiet.

| Commit | Conditions | Runs of a file | Failed |
| --- | --- | --- | --- |
| `2c20eebf` | Plain | 98 | 0 |
| `2c20eebf` | The whole tree paused for 1 to 3 s, every 3 s on average | 17 | 0 |
| `2c20eebf` | Each press held for 0.1 to 0.6 s, so that a redrawing can come between its halves | 91 | 0 |
| `2c20eebf`, `3f8e796a` | The engine's answers, the console's requests and the phone's sends delayed by up to 0.3, 1.3 and 0.25 s | 92 | 0, but see below |
| `3f8e796a` | `presses`, `mission` and `care`, paused | 30 | 0 |
| `3f8e796a` | IndexedDB's writes held for 0.25 s, and waits of up to 3 s between steps | 63 | 1: [N3951](bugs/N3951-one-look-for-a-false-worker.md) |
| `69adb4bb` | Plain, with the first changes for speed | 98 | 0 |
| `69adb4bb` | `falseapp` with that fix, paused | 10 | 0 |
| `822628ae` | Paused, and four plain | 102 | 0 |
| `11dbe157` | Plain | 98 | 0 |
| `7ef6ff02` | Plain, until time ran out | 59 | 1: [N3952](bugs/N3952-one-file-for-three-photos.md) |

Five more runs with delays failed through the hunt's own fault: it held the engine's answers behind a link to a hub, which lasts. They passed once that was mended.
`android/test` passed five times of five, with no pauses.

| Passes | Files |
| --- | --- |
| 17 or more | `presses`, `mission`, `care`, `falseapp` |
| 9 or 10 | `shift`, both of `casualty`, `carried`, `bedside`, `camera`, `copies`, `browserfiles`, `forms`, `standby`, `nearlyfull`, `liveview`, `losses`, `problems` |
| 4 or 5 | `translations`, `openapi`, `store`, `card`, `fhir` |
| 6 to 8 | Every other |

`standby` still compares two real durations.
