# The independent check of 0.9.0

A model that wrote none of the product listed the promises, recorded real clients while machines failed, and read the tests that changed since 0.8.0.
All runs were on one shared machine. Its load average was between 150 and 350 on about 17 cores, unless a row says otherwise. So a missed time proves little here, and a kept one proves more.

The first pass was on ecac00ee. [The last pass](#the-last-pass) says what was repeated after the later fixes.

## What is promised, and what recorded it

The brief asks that a blank server rebuild everything from partial, overlapping copies: nothing lost, doubled or reordered, and the missing parts known.
Those are promises 1 to 4. Its three hard cases are the storm, thin coverage and writes during the outage, which are 5, 8 and 11.

| Promise | `check local` | Drawn histories | The mission |
| --- | --- | --- | --- |
| 1 Nothing lost, 2 nothing twice, 3 nothing reordered | Every site | Yes | Yes |
| 4 Nothing hidden | Every site | Yes, and **broken once** | The unheard phones |
| 5 Care never waits, 6 one answer | Every site; times on the main one | Yes, but for times | |
| 7 No strangers | Wards, main | Yes | A revoked phone |
| 8 Enough phones | Main | Yes | |
| 9 Proved the same | Each site's last rebuild | Yes | |
| 10 A lost phone tells little | Wards, main | A search for plain text | |
| 11 Copied, and 12 seen, with no server | Wards | Yes, with looser times | 11 |
| 13 A returning server takes nothing away | Wards: ten phones, no radio | | |
| 14 A raid loses minutes | Raided, pictured | | One ward survives |
| 15 Pictures cost records nothing | Pictured | They come back | They come back |

The drawn histories come from an outside script with 23 mixes of kills, freezes, cuts, slow links, old and damaged disks, clones and thefts. Each process has a network namespace of its own.

The mission is one story, told as an operator would meet it, with 18 phones that write and take pictures throughout. It has an outage that takes two authors, a rebuild, a write-off,
a revocation whose held picture outlives its phone and the server, a leaver, an evacuation's pack, a raid with `site-lost`, and a rescue into a new site.

## The first pass

| Record | Result |
| --- | --- |
| `check local`, wards | 35,405 writes, and 11.4 million demands of 57 kinds. One failed: promise 13's 2 s. |
| `check local`, raided | 14,245 writes, and 2.2 million demands. 6,108 failed, all of promise 14. |
| `check local`, pictured | 6,264 writes, and 366,451 demands. None failed. |
| `check local`, main | 187,179 writes, and 153 million demands of 105 kinds. Six failed. **I stopped it eight acts early**, to free the machine, so it has no final history. |
| 23 drawn histories | 852,375 demands of 135 kinds. 22 held, and one found the false gap below. All 286 faults that were planted in their records were caught. |
| The mission | All held. It ended with 713 writes, of which 24 were pictures. |
| Four upgrades from 0.8.0 in an outage, phone by phone | All held. |

Six histories had writes out of order while two servers led, and in one of those a saved dose was shown as due. The promises state both limits.
Five histories first stopped in the script itself, which expected a long body to be whole in its CSV cell. They were run again with such rows known by their ids.

### A false gap that lasted

In one history a replacement had every write and had heard every phone, and stayed at `gaps`, with 25 entries that nobody could name.
The first server had stamped 25 pictures whose index had reached no phone. It was restarted, and then destroyed, and their authors sent them again.

Four phones, 80 pictures and slow links showed it on two seeds of three. It did not show on 0.8.0, or without the restart.
My first guess was that a new term tells phones where the last one ended. The second was right: the restarted server took a picture with no body for a lost entry, and put that on the roster. It is [N2504](bugs/N2504-pictures-at-a-terms-end-leave-a-gap.md), and is fixed.

### The main site's six failures

- One is that there was no final history, which my stopping it caused.
- Three are of position order. The judge excuses an incomplete export only by the final history, and each pair failed in one export of many. So they probably have the same cause. I did not confirm that.
- One is a time: while two phones first synced, writes were safe in 8.5 s at p99, against 1. The machine itself stalled for 0.8 s in that spell. On the ordinary day it was 0.7 s.
- **One is a fault, N2600, and was [fixed later](bugs/N2506-a-rebuild-undoes-a-write-off.md).** A write-off was called done, and the server was destroyed. Its replacement heard the other ten phones, and waited for that one again. No record was lost.
  My guess, from reading: `acts/backatwork.go` ends a write-off when a recent write comes, and only the dead server knew when the write-off was made. So a holder's old copy could end it in a long rebuild.
  It did not show in 16 tries at a small site, or in two more runs of its act.

### The two timed failures of the new promises

- **Promise 14.** The act kills every phone two sync periods after the last write, which is 4 s here. Alone on twelve cores, the act with no server failed 0 of 81,306 demands. So a starved hub spreads late, as it does when the air is short.
- **Promise 13.** Writes were protected in 2.4 s at p99. On the twelve cores they took 12.1 s, but the disk was still shared, and a write took up to 3 s just to be local. Colleagues' records were seen in 1.9 and 2.3 s, within the promised 3.

## A later run, whole

`check local` was run once to its end, with seed 1, on the build that first fixed N2506. The machine had 50 to 380 runnable threads, and the run took about an hour.
All four sites passed: 208,669 writes, and 225 million demands, of which none failed. The fixes of N2601, N2602 and N971 came after that build.

## The scripts of earlier bugs

Of 280 scripts, 251 passed as they are. Another 25 broke on a right change. I changed only how each drives the product, and all 25 then passed.

| Scripts | The change that broke them | The project's own test |
| --- | --- | --- |
| 11 | A danger needs a reason, and a question has its own button. | `clinic/drugs/checks_test.go`, `TestARejectedWriteCountsOnlyIfItIsAcceptedAfterAll`, `TestAFormKnowsWhatAColleagueRecordedAMomentBefore`, `TestARevokedServersRecordStaysOutWhenTheAppOpensWithNoServer`, `TestAUsedUnitIsKnownForTheWholeMissionWithNoServer` |
| 5 | The photo form has two inputs, and its preview is a canvas. | `camera.test.js`, `engines.test.js`, `TestAPhotoIsNotSavedUntilItsPictureIs`, the story `pictures-delay-no-record` |
| 4 | The app's call `checkUnit` became part of `check`. | `TestABagThatIsRecordedTwiceCountsOnce`, `TestAnArrivalReplacesNoBloodGroup`, `TestABagThatWasUsedWithOrWithoutACodeHasACaution`, `TestBloodThatHadExpiredByItsStampIsAHazardIfTheClockWasSetBack` |
| 2 | Keepers are no longer the first three phones. | `TestAChartsOwnCountsDoNotClearItsOtherSpellings`, `api/missing_test.go` |
| 1 | Two phones of eight now return a picture, so it takes 20 to lack one. | `TestThePhonesThatPhotosWaitForAreCounted` |
| 1 | A task has two more cases, which a translation must have. | `TestATranslationIsTakenOnlyIfTheAppWouldWordItRightly` |
| 1 | A retyped registration is asked about. With no answer, a second referral makes a second chart, with an alert. 0.8.0 guessed, and here guessed right. | `TestARetypedRegistrationIsTheSamePatient` |

I matched those tests to the scripts by their names and changes, and did not plant faults in them. The adapted scripts are the evidence that the behaviour holds.

**One still fails.** A Firefox that is reopened reaches no hub unless it may use the camera. [Other browsers](other-browsers.md) has the cause.

Three scripts of stress ran out of time. The one with 170,000 readings passed in the last pass. The other two, a flood of API writes and a backlog of photos, have **no verdict**.

The bugs that were reported against 0.8.0 have 15 of those scripts, and some checks of their own:

| Bug | Check | Result |
| --- | --- | --- |
| A1, A2, A4 | The reporters' three Go tests, unchanged | Pass |
| A5 | Two replacements, apart and then joined; and started together | One led after 2 s, and after 0 s. The second script then failed in its own arithmetic, having no write to time. |
| A7 | Its script, and its control | Both pass |
| D1 | A new router under a live server | Every write was safe after 2.9 s |
| A3 | The mission's raid | Each chart was listed to be checked |
| A6, A8 to A10, B1 to B9, B12, C2, C3, D4 to D7 | No script, or one for calls that are gone | Not tried from outside |

## Upgrades

The kept folders of 0.1.0 to 0.9.0 open whole. Those of 0.9.0 have a saved picture and an unsent one. They have no record that awaits review, and no spread copy.

No test upgraded real processes with pictures waiting. `TestASiteOfTheLastReleaseUpgradesInAnOutageWithPicturesWaiting` now leaves 0.8.0's pictures with their author alone, with their holders alone, and with both.
It then starts the old disk or a blank server. It passed 20 runs, and 3 under the race detector. It found no fault, so it has not been seen to fail.

## Changed tests and checkers

I read each place where a line of a test or a checker was removed since 0.8.0, and all changes to the three judges. Of 2,610 Go tests, 70 are gone or renamed, and there are now 2,934. New tests were read only where they replace one.

| Change | Verdict |
| --- | --- |
| `check/judge`: an exception with a count excuses only the writes that it names. Eight wordings are new. | Stricter. Three wordings excuse writes: two for missing pictures, by name, and one for phones that a revoked server enrolled. |
| `check/judge`: apps' writes are left out of the times | Right, since an app never says more than `local`. But promise 13's 2 s is then timed only on command-line phones. |
| `drill/judge` | It only reports more. |
| `sim/check`: spread copies do not count as copies; early lists; wrappers | Stricter, or new. |
| `sim/check`: pictures are left out of promise 8, of checkpoints' safety, and of the time to be safe | Right. Promise 15 covers them, and has its own judge. |
| `sim/check`: `passesForLost`, and a wider `neededBefore` | **Wider excuses.** A clone's write may be listed early, which was the bug N974 and is now a limit of promise 3. The excuse is no wider than that limit. |
| The simulator's known bugs must fail with an exact message | Stricter. |
| The crowd's tests in `mesh` | Stricter: R8's expected failure is now a demand, and there are more faults. |
| Dockets, words and the hub's timers: about 25 tests went with their code | Right. `wrappers_test.go`, `heard` and `relay` tests ask the same questions. |
| Five tests of a phone that had only opened another ward's chart, and a wider excuse in `silentward_test.go` for a pocketed phone | **Less strict, and so is the promise.** The changelog tells the medical director. |
| A board no longer doubts a dose that a hub withholds, while its phone is in use | **Less strict.** The form still warns, and promise 12 says so. |
| About 19 known issues left the README as stated limits, and not by a fix: R4, R7, R10, R24, U6, V3, M14, N329, N362, N716, N974, N1020, N1084, N1121, N1123, N1125, N1171, N1195 and half of U5 | Most expected failures became tests of the alert or the remedy. The behaviour remains, so the shorter list overstates what was fixed. |
| Referrals: three guesses became questions | Right, at the cost in the table above. |
| The test of memory for a chart of photos now uses the kind `scan` | As strict for large records. It no longer covers pictures. |
| `stored_test.go` tries up to four times to make its gap | As strict. Only the setting up is repeated. |
| A mirror's `as_of` is held to the latest that its site stated; `barred_test.go` waits for a key | As strict. |
| The browser tests: new buttons, and twice the storage | As strict. |
| Tests keep their folders in memory, where there is room | No assertion changed, but **the disk is kinder**: only the tests that make a slow disk now meet one. |
| A round of copies is timed in processor time; the largest picture has two waits | As strict. Both only bound a hang. |
| A slowed process may meet its share at any moment in a minute | A little looser. |
| A receipt's 1.5 s hold, and its test, are gone | Stricter: the word must now come at once. |

## The last pass

It was on 203bf400, the frozen product, with a load average of 100 to 200. There was no time for the whole of `check local`, or for most of the scripts.

| Record | Result |
| --- | --- |
| `check local`: three nurses, and a returning server (promises 12 and 13) | 20,957 writes, and 10.1 million demands. None failed. |
| `check local`: a raid with no server (14), and pictures (15) | 10,992 writes, and 963,462 demands. None failed. |
| `check local`: eight acts of the main site, with a hang, old backups, dying servers, lost phones and a revocation | 42,718 writes, and 8.0 million demands, with a final history. **One failed**: a phone's write stayed local with no server. That phone had joined a second before the server's loss, had no receipt yet, and ran with no mDNS, so it probably knew of no hub. |
| `check local`: three acts up to the write-off, on two seeds | None failed. |
| 23 drawn histories | 826,337 demands, and all held. All 280 planted faults were caught. Four histories showed the limits of two leaders. |
| The mission, on another seed | All held. |
| The false gap's two seeds | Both are whole. |
| Early boards: six apps, 210 patients, care in the outage, and a replacement behind 40 kB/s | In 750 boards, no given dose was due. The four apps that stayed open never lacked a patient or an allergy. Two that opened with the server lacked some for up to 2 s. |
| The 15 scripts of 0.8.0's bugs, as adapted | 13 pass, and Firefox's fails. The one of photos that wait failed once, losing three that were only local, and then passed three times. It waits a fixed 5 s. |
| A fresh clone of a2150faf | The README's drill passed, in over five minutes with its build. `scripts/release` made five archives, with no Android app. The README's walk passed with the Linux one. |

Those boards said that three charts were behind until 16 s after the site was whole. I did not confirm that their lists followed from a borrowed one.
My first version of that script called 8,320 doses wrongly due, because it counted each order's next dose, four hours ahead.

Two later changes to judges were read too. The drill's now counts missing pictures apart, which is right, but it would miss a checkpoint that matched with no record of a picture.
The simulator's owes a wrapper only as its record while the server says that the phones are full, which is no wider than the stated limit.

## The changes after 9b3fbae7

A reader who wrote none of them had 40 minutes and four cores. No record was lost, and no fold gave another answer than before.

| Tried | Result |
| --- | --- |
| Early lists against a whole fold: 200,000 drawn charts, with earlier stays, moves, paperwork, wrong clocks and wards with no phones | The list lacked a ward in 2,183 before the change, and in 2,219 after. The draw is far harsher than a ward. |
| The 36 that are new | 28 have a clock that is ten minutes or more out with no sign of it, and 6 a patient who was only perhaps back. Both are stated limits. In 2, a discharge was disputed. |
| The 2,183 that are old | In 1,133 the patient was only perhaps back. In most of the others that were read, only an older record names the ward. `lists.go` now states that limit, and the README lists both sorts as N2611. |
| Folds against 9b3fbae7's: 6,000 drawn stories, with odd spellings, escapes, FHIR bodies, missing bodies and wrong clocks | All 15,690 rows of the board, 18,000 charts and 549,432 readings of a field were the same. |
| Five readers of the board beside three writers, through 12 rebuilds and 4 restarts, with 1 to 15 charts in a step | None of 7,995 boards lacked a saved write. 82 more were refused. The site had 150 patients, and may never have had an early view. |
| Safe writes that a phone drops as it opens: 1,000 schedules of power cuts with restores, a clone, or two lost phones | All held. |
| A write-off, and then a write that a holder brings to a later server | It ends the write-off, unless the phone's clock dates it before that. **By the code, 9b3fbae7 would then have waited for the phone.** Its next write ends it. `date.go` states the limit. |
| 70 phones whose server dies at once, or just after a phone joins | All 60 schedules got a hub. On 9b3fbae7, a phone that joined 1.2 s before the loss was left local in 20 of 20. |
| Fresh schedules, from 9,500,000, 9,600,000 and (with pictures) 9,700,000 | 3 of 3,450 failed. Each is a wait, and none a loss. |

These faults are open:

- **Short shares may never grow (N2610).** A phone with shares of another seal is `Partial`, and is then sent no longer ones. So a page that was coded on a tight budget stays thin, with three plain copies, and its spread copies are never released.
  The story of `TestChartsServedEarlyAfterALongPast/16` fails so with 8 seeds of 400, such as 100. On 9b3fbae7 it fails with seed 145.
- **A phone with `max_age=5s` keeps a spread copy** of a write in the page that is filling, probably because it keeps no tail (9500889, 9600353). The second story fails with 3 seeds of about 150 on both builds. No app sets that option.
- **A write stays stamped** after its author's revocation is dismissed and another phone is lost (9500359). It fails on 9b3fbae7 too. Its shortest story fails with 21 seeds of 40 under `custody=off`, and with none otherwise.

| Changed test | Judgement |
| --- | --- |
| Frozen phones, counted in round trips | **Looser.** It now holds every write, and not 99 in 100. But it passes a site that stops stamping too, or whose round trips take over 0.2 s. |
| A way back after the night was cut | Stricter: a fresh stamp was excused, and must now move back. A way that has the night's phones may now take a while over that. |
| The close of a mission, in the ways back | A little looser, and right: a phone that carries a held write need not erase itself. |
| `changeKit` waits for the last change; the undecoded site with a directory has one phone | The demands are the same, but **the scenes are kinder**. They no longer have two changes in quick succession, or several phones that race. |
| The API's `site_test.go`, `kit.test.js`, `console.test.js`, `forms_test.go`, `earlyboard_test.go` | Stricter. The API's exports now take turns. |
| `falseapp.test.js`, the scene with a gap, the handover file, the export's agreement | As strict. |
| `copies-are-released-between-syncs.txt` | It still catches its mutant. It no longer has a power cut. |

The spare's silence, an acceptance and a mirror's reading were only read, and their own tests run.
No app's screen was watched, so nothing here shows what doubt a board has when its list lacks a ward, or that a given dose is never plainly due.
Nor were browsers, real power cuts, or charts long enough to be abridged tried.

## After the release's last fix

An independent tester (a model) had half an hour with 89b5776b, at a load average of about 40 to 95. No run lost a confirmed write.

| Run | Result |
| --- | --- |
| 71 drawn histories and 13 scripts, with kills, pauses, cuts, power cuts, raids and old disks | 83 of 84 held, in 4.7 million demands. All 69 planted faults were caught. **One stalled**, since a phone's disk stayed full: by its logs, a power cut undid the script's own freeing of room. That seed then held 5 times of 5. |
| 364 scripts of earlier bugs, about 30 with an adapted set-up | 363 pass. **One failed**, as it does without the last fixes: it reads a browser's page before that has opened. With a wait, it passed 4 times of 4. |
| `check local`: wards, raided and pictured | 36,077 writes, and 15.1 million demands. None failed. |
| `check local -earlier` from 0.8.0: every act of the main site, in two runs | 167,418 writes, and 288 million demands. **One claim failed**, which is [N4601](bugs/N4601-no-early-board-once-the-essentials-are-back.md). |
| The main site in one run | **Stopped for lack of time**, in the act that changes roles, so it has no final history. Nothing else had failed. That act passed twice alone. |
| Two upgrades from 0.8.0 in an outage, on fresh seeds | Both held. The script's check of CSV exports was left out. |
| The README's walk | It works as written. |
| The scripts that found N4631, N4632, N4640 to N4644 and N4650 | None shows its bug. |
| Six new cases beside those fixes | Four are right. **Two are not**, twice each. They are below, and are open. |

- **N4660.** A syringe of 50 mg has run out, and the next, of 20 mg, is recorded with no rate. It is taken for a bolus, so its check gives a false danger of overdose. That came with the fix of [N4643](bugs/N4643-a-bolus-was-taken-for-a-bag.md), and is close to its stated cost.
- **N4661.** Boluses that the API records under an infusion in ml/h raise no hazard on the chart, at 70 mg of 60. The next form does stop. The hazard was missing before the last fixes too.

The histories' judge reads only what clients were told. It excuses much while an answer has exceptions, but demands every safe write at the end. It judges no times, and few clinical rules.

## Not checked

This list is of the passes before the last fix.

- Promise 13 at its stated load, and any figure for speed. No record here had a radio, or more than 36 phones.
- Power cuts, wrong clocks, full phones, and anything that takes a day.
- Browsers under faults, beyond the scripts. Android, the console's new pages, the site's own forms, and the laboratory's worklists.
- One whole run of `check local` to its end, or with `-earlier`. Its acts of a corrupted phone and of a clone were played in neither pass.
- `scripts/test` from the fresh clone, and `lifeboat demo`.
