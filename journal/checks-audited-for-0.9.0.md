# The checks, audited for 0.9.0

A reader (a model) who had changed none of them asked what has become easier to pass since 0.8.0, which is `78995941`. It read up to `4d13a35f`, and the fixes that were merged just after.

Two earlier readings are not repeated: [up to `9993d0f5`](independent-check-0.9.0.md#changed-tests-and-checkers), and [from there to `04bb5d09`](second-reading-0.9.0.md). [The weaker promises](promises-of-0.9.0.md#weaker) are listed up to the first.
I read the first span's removed lines of tests again, and agree with its verdicts. A verdict is by reading unless its row gives a run.

**Nothing had to be restored.** One judge was wrong, and is mended. Two bugs are open that had no test: [N4450](bugs/N4450-visitor-who-took-vital-signs.md) and [N4451](bugs/N4451-write-stays-stamped-with-no-custody.md).

## The drill's judge of screens

| Check | Verdict | Evidence |
| --- | --- | --- |
| Charts are read in full for 8 phones at each look, and not for all at once | **Stricter in one way, and looser in another.** Kept, since to read all at once stalled the apps. | Screens must now stay right until the last phone is read, and a finding counts until then. But the last of 180 is read 22 looks after the first. With an allergy taken off the last two from 5 to 30 s, care was ready at 0 s. On the first two it was caught. That needs a record that is filed, dropped and filed again. A lasting loss is found. |
| A lost phone excused a doubt only if it had recorded a dose or an essential record | **Wrong, and mended.** The clinical rules say "whose care it recorded in its last 4 hours", and surgery is care. | A drill of six phones lost another ward's phone, which had recorded one surgery. Care was "not reached" before, and is ready after 0.1 s. With the surgery six hours old, the apps did not doubt. |

The new excuse holds only for a phone that is silent, for four hours before its last write, and never for vital signs or notes. `TestCareIsReadyOnlyOnceAPlantedFaultHasEnded` has each edge, and its case of surgery failed before.
The old excuse, for doses and essential records, still has no limit of time. **An earlier "not reached" in a drill with lost phones may have been the judge's fault.**

The judge finds needless doubt, and never demands a doubt. Nor does "care ready: not reached" reach the verdict: that drill ended "PASS: every promise held".

## Tests, since `04bb5d09`

| Change | Verdict | Evidence |
| --- | --- | --- |
| N2610's story has seed 6 for 100, and N3752's 1 for 2131 | As strict | Both old stories pass. So does N971's of 0.8.0, whose successor still fails. |
| `copies-of-photos-leave-room-for-doses` has 403,000 bytes for 402,000 | Raised, with reason | The old budget fails 9 seeds of 40, and 11 on `2c20eebf`, so the product is no worse. The new one fails none on either, and still catches its mutant. |
| The tests of S57, S60 and S62 were deleted | Replaced, and stricter | `TestARowIsNoLargerInALargeFamily` has 1,000 bags for 100. `TestRoutineWorkCosts…` allow 1.5 times for 2, and S60's old test passes, at 6,432 and 6,552 bytes. The full disk's test exports through the command's client. |
| The other expected failures that were fixed, such as N3100, N3753, N3756 and N3852 | As strict, or stricter | Each demands what it had expected. N3757's now demands one chart, where it allowed two with an alert. |
| N2602's | As strict for its case | An earlier stay's dose of over 12 hours ago is now a limit. |
| N2611's passes for a patient who is perhaps back | Narrowed, and said so | The rest has a new expected failure, and its line in the README. |
| R13's passes | As strict | R13 is still a known issue, and now has no test. |
| A phone that reaches nobody warns on one more form; a late triage is listed for any ward; a holder's dose is fetched | They follow fixes | Each errs towards doubt. The test with no help still demands it. |
| A hub that never answers no longer heads the list, one round later | Stricter | The old answer was the bug. |
| The busy hospital's outage may take 68% of the air, for 85%; a narrow channel must show care in 10 s | Stricter | |
| A later, lower weight raises no overdose for a dose that had an earlier one, and 15% is allowed for 10% | Looser, with its rule | The hazard is new in 0.9.0, and the old rule raised one for doses that their forms had rightly passed. |
| Ways back: a second stamp may stand for a while with no cut | A wider wait, and a new demand | It needs the write to have been passed on bare. It must move back, and a server that is whole meanwhile now fails. An archive's later stamps are left out of its order. |
| Six of the API's tests give a phone its index by hand after a pause; two count lent records only in one term | Kinder after a pause | With no pause they are as before. After one, the records are still named. |
| `stickAheadOfAPhone` makes its scene again until no pause has met it | **A retry with no bound**, of the setting up alone | The assertions are unchanged. If it could never succeed, it would hang until the package's timeout. |
| Browser tests press Record again after a warning of no answer | Looser, with reason | Only if the server has logged that it stood still. That can be any time since the last such retry, and not only during the press. |
| `presses.test.js` waits for room with a note, and not a dose | As strict about one record | A dose's form is no longer tried there. |
| `falseapp`, `photos`, `standby`, `unheard` and `losses.test.js`; the rescue's erasing; the stays' and ages' tables | As strict | They follow fixes, or wait for more. |
| All others | As strict | New signatures, or more cases |

Two skips are new since 0.8.0, beside expected failures. One needs an earlier release's program, and one a link of packets.

## The radio, the scenarios and the judges

| Change | Verdict | Evidence |
| --- | --- | --- |
| The radio, since 0.8.0 | No kinder | It gained counts of airtime, a cable and `Hear`. No rate, loss, queue or cost of a turn changed, and only a wired station uses the cable. |
| The scenarios, since 0.8.0 | None was changed | Sixteen were added. The newest figures watch for 240 s, and say so. |
| Too much memory is a miss, and not a note | Stricter | |
| The simulator lets `AskLog` go to a stranger | As strict | It names only spans of the log. |
| The simulator unpacks messages between phones before it sends them | As strict | It still reads each with the packer. But no packed message is ever lost or garbled there. |
| Pictures that phones have not handed over are a counted exception, in both judges | As strict | The independent check excuses only those that the server names. |
| The drill lets a checkpoint match if only pictures' positions are absent | **Still too wide**, as was noted | It cannot tell an absent body from an absent record. |

## New limits in the manual, since `9993d0f5`

| Limit | Verdict |
| --- | --- |
| No warning of a dose on a visitor's phone that "had only opened the chart" | **It says too little.** Nor is there one if the phone had recorded vital signs or a note: [N4450](bugs/N4450-visitor-who-took-vital-signs.md). |
| None under an order that was made with a server, on a phone that had been silent for over 4 hours | Newly stated. It is what the fix of N3000 leaves. |
| None, with no server, of an earlier stay's dose of over 12 hours ago | What is left of N2602, which has left the known issues |
| A rescue opens restricted notes, with no entry in the log | Part of S52 became a limit. [Its entry](bugs/S52-roll-call-takes-the-access-log.md) shows why no fix is possible. |
| The log takes a cut-off server to have stopped, if a blank one replaces it | What is left of S51 and S52. The log can then lack entries, and not say so. |
| A mirror, or a blank server with no phone, cannot record a referral | What is left of N3852 |
| A chart of over about 130,000 orders or 280,000 doses may be `partial`; a server holds 256 MiB of undecided records | New bounds on memory. Both are marked on the chart. |
| Promise 1 saves a write in one ward if no second is in reach | The manual now says what only a comment did, and the write is copied later. |
| Promise 13 no longer gives the times by which it is missed | The page on performance has them. |
| The hazard of an overdose adds up 22 hours, and passes over what it cannot compare | Limits of a new check |

Seven known issues have no expected failure: N1190, N2100, L24, L51, D2, R12 and R13. The README marks each.

## The weak checks that a review of 0.8.0 listed

| Row | What was asked | Where it stands |
| --- | --- | --- |
| L52 | The drill should fail on a late loss, and on the promised times. | **Mostly done.** The verdict names each, but only `--strict` fails. It holds a write to 2 s to be copied. A time with no samples passes, and care that is never ready is not named. |
| L53 | Time the nurse's screen, with all traffic. | **Done**, with real apps. Five scenarios or more have no figures on the last build, as the page on performance says. |
| L54 | An exception should excuse only the writes that it names. | **Done.** The count alone still decides if the exceptions changed before the question, and each row of a board then has the whole count. |
| L55 | Draw the daily term, follow an app's list through faults, and judge `promised_until` after a wrong clock. | **The first is done, and the second only for faults that harm no disk.** `sim/enough.go` still passes over the third. |
| L56 | Undo the simulator's easings, and match known bugs exactly. | **Half done.** The match is exact, and the excuse from the product's own note is gone. The clone's false claim (`mistakes`) is still excused, and the longer deadline for roaming phones was not seen to be undone. `passesForLost` is a new excuse. |
| L57 | Judge ward stories while a slip or paperwork stands. | **Open.** Invariant 4 of package `truth` is unchanged. |
| L58 | Judge the order and the standing of each way back. | **Half done:** `checkOrder` and `checkWhatIsMissing`. A cut is still a kill, which keeps unsynced data. The page on testing still says that many limits have no test. |
| L59 | Soak the released commit, and finish the timed runs. | **Open for the soak.** [The last](soaking-0.9.0.md) had 990 schedules of 30,000, and 3 of another 3,450 failed. None is on record for the last commit. Ridgeback's runs now reach a verdict. |

## Not checked

- Tests that were only added, and the insides of new judges such as `drill/budget`.
- The mutants and their seeds, but for the one above.
- The simulator's `acts.go`, `heal.go`, `keeping.go` and `views.go`, and the new parts of `check/`, which rest on the earlier readings.
- `protocol.md` and package comments, which have limits too.
- Any browser test, or any drill at full size. So the mended judge has not been run on `narrow-channel`, where its fault was first seen.

## A later reading, up to `031fb268`

Another reader (a model), who had changed none of these, read what was changed after `4d13a35f`, and some of what is listed just above. This part replaces the rows above where they differ.

**One check had been eased, and is restored.** The verdict of the drill and two judges of the simulator were wrong, and are mended.

| Change | Verdict | Evidence |
| --- | --- | --- |
| `Phone.record` outlasted a late hub | **Eased, and restored** | It bore with four doubts for 90 s, with no sign of a late hub, and even with no hub. It now needs evidence: [N4593](bugs/N4593-browser-tests-and-a-late-hub.md). |
| A transfusion in `rebuild.test.js` expects a question | Follows a fix | A phone that is alone must ask, and the test demands that. |
| Three fixtures wait 10 s, for authors to forget their writes | As strict | No assertion changed, and each still shows that its records are absent. With no wait, authors bring them back, and the tests of lone bodies lose their scenes. `ownsaved_test.go` has that case. |
| `hubs/timing_test.go` | As strict | A phone that is timed once too often fails it. Its test of a radio with no limits still fails if that rule is taken out. A hub that never answers is left off the list, one round later. |
| The census: a late triage, the base line of `sequelwards_test.go`, and an arrival with no ward | As strict | Each wants a line for more wards, and exactly those. The base line is now a fold's, which is what a real list has. The cost is still held by `TestOnlyAPatientWhoMayBeBackWithNoWardIsListedForEveryWard`. |
| `import_end_test.go`, and the deleted tests of a rescue's date | Stricter | Each step leaves a damaged disk's gap open after more kinds of file. In the end none closes it, and no rescue is dated. |
| N3756's spare has a key of its own | Stricter | So has a real spare. It must have all six records, and be sent none twice. |
| The tests of overdoses | As strict, but for the rule of a later weight that is listed above | An infusion's form has one more note, and the other changes are new cases. |
| The drill's judge excuses a doubt for a lost visitor's surgery, and then for its vital signs | Wider, with its rule | That is what the fix of N4450 promises. Over four hours, or with the phone heard, it is still a fault. |
| Two of the API's fixtures have a phone say that it leaves | As strict | They are about skipped writes. The silent phone has a new test. |
| The ward of silent phones sends an unsaved order again | As strict | The API tells its callers to. A saved one gets no such help. |
| The simulator's `acts.go`, `keeping.go`, `views.go` and `heal.go`, since 0.8.0 | As strict for records | The 2 s are not held for pictures. Holders have two more sync periods for the second stage of their release. |
| `check/judge`, since 0.8.0 | Stricter | An exception excuses only the writes that it names, and a spell with no samples fails. |
| `drill/budget` | New, and sound | It has no limit for paced traffic but the total, which is expected to fail. |

### Expected failures

N1190, N2100 and R13 now have one each, in simulated time. R12 has none, since [no trigger is known](bugs/R12-connection-closed-in-a-first-fold.md).
At `2be14f5b`, every other known issue but L24 and L51 had a test that CI runs, and every such test had its row. The two in browsers, D2 and N3200, are marked `todo`, so nothing fails if their bugs go.

### The two weak checks that were open

**L57 is partly done.** While a slip or paperwork stands, a wristband whose records tell of one plain stay is held to them: its place, triage, flag, orders and due doses, on the API's chart and the apps' boards.
`TestAWrongAnswerIsCaughtWhileASlipStands` plants four faults. Still unjudged then are merged wristbands, second stays and a late registration. So are lost pages, reads in a rebuild, the forms, and doses after a clock jumps.

**L59 stays open.** The soaks were again far short of their aims, and none is of the released commit.

| Soak | Build | Played | Failures |
| --- | --- | --- | --- |
| The simulator, from seed 9,700,000 | `2be14f5b` | 1,500 | 3, all the judge's: [N4591](bugs/N4591-second-server-compared-too-soon.md) and [N4592](bugs/N4592-judge-stood-still-with-a-paused-phone.md) |
| That, with those mended, from 9,702,000 | `031fb268` | 900 | None |
| Ward stories, with the new judge | `2be14f5b` | 13,500 | 1, which the old judge finds too: [N4594](bugs/N4594-a-board-asks-what-the-chart-does-not.md) |

### Still not checked

- `check/story`, `check/client` and `check/record`, and most of `protocol.md`.
- The drill's mended judge of screens at full size.
- This reader's own changes to the simulator's judges and to `Phone.submit` have had no second reader.
