# Go tests that could fail by chance

One test that fails by chance stops a release. We searched for them before 0.7.0.

## What found them

Plain repeats found only the two faults of the doors' test, under the race detector. These found the rest, on six cores with several packages running at once:

- **Random pauses**, in a build that was not kept: up to 2 s before a dial, and up to 0.6 s around reads, jobs and syncs. A pause costs no processor time, and gives orders of events that load seldom does.
- **A limit cut to nothing.** Where the product answers differently when time is short, we ran the tests with no time at all.
- **Measuring the margin** of a test that passed: its processor time under the race detector, against its patience.
- **Reading** the other tests for each assumption that had just failed.

## What was wrong

| Test | Cause | Change |
| --- | --- | --- |
| `TestAServerIsReplacedAfterThousandsOfRestarts` | The product. Taking in a roster cost the square of its terms, and checked one certificate 6,000 times. Under the race detector one wait took about 55 s of its 60. | The roster keeps its length, joins links at the end, and remembers the last good certificate. |
| `TestADrillLeavesTheKeptSiteAsItWas` | It compared two drills' counts of writes, which went on for as long as each rebuild took. It passed because the workload happens to pause for some seconds just there. | The writes end at a set time, and are compared line by line. |
| `TestEveryLineIsWrittenAndAccountedFor` | A write was due half a second after a server's start, which could be later than that. | That write may count in the rebuild only if the start was that late. |
| Tests of the API after a rebuild with gaps | A server says `gaps` once it has heard most phones. A late phone leaves doses in doubt, and then starts the rebuild again. | They wait until only the phones that are meant to be away are unheard. |
| `TestFilesAloneRebuildAHistoryThatIsInShares` | It took "Any 2 of these 6 phones" for all records. The promise reaches only to the last syncs, and may state an earlier end. | It and three like it wait for a promise that covers every write. |
| `TestTheBoardAndRecordsAgreeWithEachFullChart` | After 1.2 s a search answers in parts, and the test read only the first. | It reads them all. |
| `TestEveryServerKeepsItsDoorsThroughChangesOfRole` | Its client gave up a handshake after 3 s, while the test itself made hundreds at once. The judge took no answer for a wrong one. | That client waits a minute, like the story's other waits. |
| The same | It asked for dozens of exports at once. A server makes two at a time, and rightly turns away those that wait too long. | Live passes take turns at the leader. Ended ones still come in a crowd. |
| `TestAHugeChartHasWhatASnapshotLendsIt` | It compared two reads of an early chart while the rebuild was still bringing that chart's records. | It waits for the rebuild to end. |
| Found by reading: ports | Three packages chose lasting ports from one range, at the same time. | Each has its own range. |
| Found by reading: two backups | They copied a running server's folder, from which files come and go. | They read it until two readings agree. |
| Found by reading: two absent phones | Other phones begin to carry a phone's writes half a second after the server goes. The tests counted on being quicker. | The others are off meanwhile. |

[N582](bugs/N582.md) has one more.

## What is left

Tests with a spare assume that the leader is never stalled for two or three seconds, after which a takeover is right. None failed that way in these runs.
The fleet's test plays a timetable by the real clock, and the tests of WebRTC rest on the product's limit of 2 s for a handshake to begin.

## Before 0.9.0

CI failed by chance twice, so we searched again. A loop ran one test at a time, the new ones most often, and stopped one of its processes at random for up to half a second. That needs no special build.
The machine's load was 200 to 500, where a process got a twentieth of a core or less. A timeout meant nothing there, so we measured processor time and read the tests.

| Test | Cause | Found by | Change |
| --- | --- | --- | --- |
| `TestABlankMachineGetsFromAKeptMirrorWhatNoSurvivorHas` | The product: [an idle mirror missed a write between two links](bugs/idle-mirror-misses-records.md). | CI's log | It syncs on every welcome. |
| `TestAnAllergyCrossesASatelliteInTheFirstSpellAheadOfEarlierPhotos` | The product: a stalled mirror was sent no records. | 16 runs at once, and then a trace of each message | It is sent them. |
| The first of these again | The product: [a kept mirror counted before it had reported](bugs/kept-mirror-not-waited-for.md). | Pauses | It counts from its report. |
| `TestAMirrorTakesOverFromASeizedServerThatIsStillRunning` | The product: `site-lost --cancel` returned while the server was starting again. | Reading, and then a build whose restart took 2 s | It waits for the server. |
| `TestARoundOfCopiesAmongNearlyFullPhonesDoesNotStallTheServer` | It timed 0.19 s of work by the wall clock. At the lowest priority, beside one busy thread, that takes 13 s of its 10. | Reading, and measuring | It counts processor time. |
| `TestTheLargestPictureComesBackAsItWasWritten` | Under the race detector, one wait held about 26 s of processor time, one process after another. | Measuring | It waits for each of three steps. |
| `TestASlowedProcessGetsNoMoreThanItsShareOfACore` | It could look just after a late stop, before that had been made up for. | Reading | It waits until the share is right. |
| Any with a real server | One sync of 2 s makes a server fall silent. The browser tests met syncs of a second while builds were writing. | Those tests | `scripts/in-memory` keeps their files in memory. |

Only the first three failed by themselves. The picture's test failed only at that load, and the others never did. Four of the eight were faults of the product, and all four were in this release's new code for mirrors.

The tests of early lists give the index a deadline by the real clock. They passed with its rest between steps cut to nothing.

Tests with a spare still assume that the leader is never stalled for three seconds. Two failed that way at a load of 300: `TestNoCommandLeavesASecretInAFile` and `TestEveryServerKeepsItsDoorsThroughChangesOfRole`.
`admit` waits for each file of a pack to be safe before it begins the next. At that load, 40 files took more than the minute that a test gives a command.
With two steps, the picture's test still needed about a fifth of a core under the race detector. On a crowded machine it failed 3 runs of 33. The two that were traced were still making their way, at different steps.
Two runs of `e2e` on one machine can take each other's ports. CI has only one.

## The harness, the hosts and the check, before 0.9.0 landed

Six full runs of CI had each failed on other tests. We ran `e2e` about a dozen times, the drill's tests four times, and the hosts, storage and the check two to four times, at a load of 50 to 350 on 32 cores.

| How the tests were disturbed | What it found |
| --- | --- |
| Pauses of up to 0.6 s at syncs, jobs, reads, writes and dials, with processes stopped for up to 0.5 s. Plain, and under the race detector. | Nothing in `e2e`, the hosts, storage or the check. |
| One process in three stopped for up to 4.5 s. The tests of ways back were left out. | Nothing. |
| Every process stopped at once for up to 5 s, as when a virtual machine is. | The scene with a gap, and WebRTC. |
| **One phone in three slow at one step for its whole life**, with pauses of up to 0.9 or 1.5 s elsewhere. | Four more. With pauses of 30 ms elsewhere, it found nothing. |
| Logging why the drill kept time real, with a pause inside its gauge. | The gauge's race. |

| Test | Cause | Change |
| --- | --- | --- |
| `TestWritesBecomeSafeWhileOtherPhonesAreFrozen` | It allowed 6 s by the wall clock. Starved, a sound build took 7 to 10 s, and failed 4 runs of 12. | It allows 60 of the site's own round trips, of at least 0.1 s each, to every write. A build whose keepers are never late took 82. On a very slow machine it can miss that fault, so the deadline in seconds rests on the simulator. |
| `TestASlowCardIsTimedWithNothingSkipped` | Not reproduced, in over 100 runs. It passed on a twentieth of a core, and through stops of up to 18 s, so the guess that it needs speed was wrong. But the gauge summed its debts before it read each phone's. A receipt between the two left the drill free to skip, with the rebuild not done. | The sum comes last. With a pause between the two, 3 runs of 16 reached that state before, and none of 24 after. None of the three skipped, so this may not be what CI met. |
| Any drill that watches screens, by reading | The vigil took a pause between two readings of the clock for a skip. | It reads them in the other order. |
| Tests with a spare, by reading | The product. A spare that had stood still took over as it woke. `TestNoCommandLeavesASecretInAFile` stops its spare during a restart, which can last 3 s. | It counts at most half a second from one look to the next. With both servers stopped for 5 s, there were 3 takeovers in 4 stops before, and none after. |
| `TestHeadquartersReadsChartsFromItsCopyAndTheSiteLearnsWhoDid` | The product. A mirror's routine reading had no phone and no serial, like a server's entry of 0.7.0, so every copy of it was listed. | It has a serial. A new test listed it four times without that. |
| `TestNoActClosesAWayBackFromAGap` | It took the first page of every term from the phones. A server that pauses for 2 s opens another term. | It takes the allergy's page. |
| `TestNoActClosesAWayBack`, at a close | A reader that was slow to reach the server copied its writes to others. They were then held for review, and a phone that carries one rightly stays. 3 scenes of 24 had such a phone. | It waits for the erasure unless the phone carries a held write. |
| `TestALostKitIsChangedTwiceWhileAPhoneIsOff` | By the logs, a phone was given the second code before it had followed the first change, and forgot it then, as it is meant to. | Every change of kit first waits for its phones to follow the last. |
| `TestAFileBringsAnOutboxOnceAndNeverMakesTheSiteWhole` | The file also had six writes that its phone still carried for others. | The second count must be 300 more than the first. |

### The night's record at a new position

[The easing](a-quicker-ci.md) of `TestNoActClosesAWayBackFromAGap` hid no fault. With the server dead and the night's phones on, a holder got that write with no stamp in about a third of the scenes.
A server that was rebuilt from the holders stamped it afresh, and moved it back to its first place when the night's phones came. The test now demands that.
It also allows the fresh stamp for a while on a way that has a night's phone, since another phone can bring the bare write first.

### What is left

- The tests of WebRTC fail if their process stands still for 1.6 s in a handshake. One takes 0.4 s of its 2, even under the race detector at a load of 180.
- Under the race detector, one wait of `TestAServerIsReplacedAfterThousandsOfRestarts` has about 12 s of processor time in a row. It took 37 s of its 60 on crowded cores. The picture's longest took 15 s.
- A leader that alone stands still for 3 s is rightly replaced, and a drill skips on after 20 s with no progress.
- The fleet's test still plays its timetable by the real clock. It passed all four of its disturbed runs.

## Servers that stand still

Most of the remaining failures had one trigger: a server that stands still for 2 s opens a new term. The API's tests had been told to ignore that, which hid [faults of the product](a-pause-forgets-nothing.md). They no longer are.

We disturbed the tests in two ways. **Paused** stops every process for 2 to 3 s, after 3 s on average. That seldom meets a test that lasts a tenth of a second.
So **forced** is a build, which was not kept, whose servers find at random that they have paused: every 0.3 to 2 s, or every 4 to 6 s beside a spare. It costs no time, and found three times as much in the API.

| Tests | Disturbed | Failed before any change | With the product's first fixes | At the end |
| --- | --- | --- | --- | --- |
| The API | Paused | 2 of 172 | 3 of 172 | 0 of 178, paused twice as often |
| The API | Forced | not run | 6 of 172 | 0 of 173 |
| `e2e` | Paused | not run | 2 of 191 | 0 of 191 |
| `e2e` | Forced | not run | not run | 0 of 191 |
| The check's doors | Paused | 1 of 4 | 1 of 1 | 0 of 4 |
| `serverhost` | Paused | not run | not run | none, in one run |

Each cell is one run of a package, or so many of one test, at a load of 50 to 290 on 32 cores. None had the race detector.

| Test | Cause | Change |
| --- | --- | --- |
| Fifteen or so in the API that lose a page | They erased the first four positions of every term. | They end a page, and lose it by position. With several terms they first give the phones a checkpoint, since a term's last page is otherwise known by nothing. That was also why one had gone from `gaps` to `whole`. |
| `TestAFirstBoardHasTheChartsInUseAndSaysWhatIsUnread` | A closed page does not say which of its charts changed last. | That write has a page of its own. |
| The same, by reading | The product. A new term forgot the list of current charts until the next was made. | It keeps it. |
| `TestAHugeChartHasWhatASnapshotLendsIt`, `TestAChartInUseIsGivenWithoutItsOldRecordsAndSaysSo` | They counted what a snapshot lends, which depends on when the last page closed. | They name the records that must be there, and count them too if there was one term. Closing the page or the term on purpose was tried first, and failed 3 paused runs of 31. |
| `TestARehearsalRestsOnThePhonesAloneAndChangesNothing` | It demanded the same term. | A new one passes only if the server has logged a pause. |
| The doors, and `TestEveryKindOfServerIsLockedAgainstARevokedPhoneAndNoOther` | The product: [a standby's own pause](bugs/N3101-standby-takes-over-after-its-own-pause.md). | |
| `TestHeldRecordsCanBeAcceptedInBatchesAsTheyAreListed` | The product: [503 for the request that met a pause](bugs/S28-pause-unhears-phones.md). | It also demands that the read after each confirmed acceptance shows it. It passed 150 forced runs, and 42 paused. |

**Left.** A leader that alone stands still for 3 s is still rightly replaced, and tests with a spare do not expect that.
The two tests that lose a page twice can sign no checkpoint before the second loss, so a pause at the wrong moment could still fail them. None of their forced runs did.

## The packages that use a real clock, paused

Of 186 paused runs, three failed. Two were a WebRTC handshake that counted a pause against its peer; after its fix 20 runs passed. One was N3502, which then failed 6 runs of 12 before its fix and none of 16 after. The slow card's test failed none of 120.

## A mutant that was caught by another fault

"Shares: they do not show that their positions exist" passed on `9993d0f5` only because its search met seed 2965, which breaks the same promise with no mutation at all. Its stored story had stopped catching it, since a checkpoint now shows those positions a moment later.
When that seed drifted, the search ran out after ten minutes. The mutant now has a story that was written for it: 18 seeds of 300 catch it, and none fails without it.

That fault is not explained. On `9993d0f5`, a replacement that still lacked position 145 of an earlier term gave a phone its receipt for 146, and the checker found that too few phones could name 145. The same story has not failed in 300 seeds since, and ten minutes did not shrink it.
`soak -draw 2965` on that commit prints the story.

## After a fifth refusal

CI failed on [N3900](bugs/N3900-way-back-cut-before-the-first-stamp.md). We then ran the packages with a real clock for 80 minutes, on 14 shared cores at a load of 100 to 270.
That allowed ten runs only of the 59 light packages. Nor is it CI's quiet machine, where a test's own steps are ten times as quick. Builds that were not kept made up for some of that:

- **Slowed** holds up a third of its links, dials, syncs and jobs, each for its whole life, by up to 50 to 300 ms. That found N3900 in most scenes, where plain runs never did.
- **Forced** opens a new term at random, every second or two.
- One run of `e2e` had the product's timers at a third of their speed, and one had a quarter of its processes stopped for up to 0.3 s, several times a second. Neither found anything.

Each cell is failed runs of whole runs. "Paused" is for 1 to 3 s at a time.

| Package | `2c20eebf` and the first fixes | With the changes for speed, `7e9b6b39` and `4000a983` | Paused, of all those |
| --- | --- | --- | --- |
| `e2e` | 2 of 7 | 0 of 5 | 2 |
| The drill | 0 of 3 | 1 of 5 | 3 |
| The API | 1 of 3 | 0 of 3 | 2 |
| `check` | 0 of 4 | 0 of 5 | 3 |
| `serverhost` | 1 of 3 | 0 of 3 | 2 |
| The fleet | 0 of 3 | 0 of 4 | 2 |
| The archive, export, referral, workload and history | 0 of 2 each | not run | 1 each |
| 59 light packages, on `4c6016ae` | | 1 of 10 for `host/peer`, and 0 of 10 for each other | 5 each |
| Five hosts, and 32 tests of `e2e`, under the race detector | | 0 of 2 each, and 0 of 1 | 0 |

| Failure | Disturbed | Cause | Change |
| --- | --- | --- | --- |
| `TestFieldFailures` | Not at all | The product: [a folder stayed locked while a child was starting](bugs/N3903-folder-locked-by-a-starting-child.md). | It is unlocked before it is closed. |
| `TestAServerIsSeenAgainAfterItsPathHasGrownLong` never ended | Paused, but plain repeats do it too | [A deadlock in its clean-up](bugs/N3904-watcher-tests-hang-as-they-end.md). | Its connections end first. |
| `TestASnapshotGivesWhatAWholeReplayWouldAfterAnyPowerCut` | Not at all, in a loop | The product: [a start from a snapshot forgot a tombstone's duty](bugs/N3905-deleted-value-returns-after-a-snapshot.md). | It keeps it. |
| `TestNoActClosesAWayBack`, with `-ways.all` | Slowed | N3900, and behind it [N3901](bugs/N3901-first-stamp-dropped-too-early.md) and [N3902](bugs/N3902-rescue-keeps-a-second-stamp.md). | The scenes in which the night returns then passed ten paused runs. |
| `TestADamagedPrivateCopyIsReadAgainOncePhonesBringItsRoster` | Paused | By the log, a term opened just after its record, and the server could then check all of the copy. | Its scene is made in one term. Ten paused runs passed. |
| `TestAPatientWhoseReturnIsMissingIsNotSaidToHaveLeft`, and five like it | Forced | A receipt brings the index only of its own term, so no phone knew of the gap. | After a pause the test gives a phone that index. They pass with a new term before every write. |
| Four tests in which a phone erases itself | Forced | Each welcome puts off the ping whose answer the phone waits for. | None. Real pauses last 2 s each, and cannot come so often. |
| The largest picture, and an idle mirror's silence | Forced | We think the same, since each needs some seconds in one term. They were not traced. | None |

Ten runs are too few for a test that takes a second. We looped the files that use simulated time, in 13 packages, for 70 s each, and that found N3905. Loops of 45 s over 13 whole light packages found nothing more.

We stopped three runs ourselves, and they are not counted. In one, a slowed and forced drill, `TestNoTimeIsSkippedUntilTheScreensAndTheBoardAreRight` was still watching after some minutes. It passed in every other run.

**Left.** The app's tests and Android's were not run. `TestSteadyTrafficKeepsToItsShareOfTheAir` has figures that vary from run to run, and passed the two runs that we made. In the first, two kinds were a sixth under their limits.
