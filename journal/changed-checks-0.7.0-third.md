# A third reading of the checks that changed for 0.7.0

A model that wrote none of these changes read them, so the verdicts are model-labelled. Each rests on reading alone unless a trial is named.
It does not repeat [the first](changed-checks-0.7.0.md), [the second](changed-checks-0.7.0-second.md) or [the drill's](changed-checks-0.7.0-drill.md).

## Deleted tests

| Tests | Verdict |
| --- | --- |
| `clinic`: tags, mendedstays, forgotten, overruled | **Thirteen were lost, and are restored** in `unnamedreturns_test.go`. See below. |
| `sim/known_test.go` | Stricter. All eight stories must now pass, and the two that drew many seeds still do. |
| `rescue`: restate, formerorder | The code is gone. The tests of a deep body and of a second stamp are kept under the same names, and the order is tested on real servers. |
| `unreadstarts_test.go` | The two tests of marks went with the marks. A safe form in an unread file must now be recognised, where it was refused, which is stricter. N354 is a stated limit. |
| `patientlist/ordinary_test.go` | The lists of the four deleted tests are in `questions_test.go`. N384's and N530's must now be read rightly, once answered. |
| `web/test/doses.test.js` | Nothing was deleted. Three cases that move a browser's clock are skipped on the native app, so they say nothing about that. |
| `api/folds_test.go` | The check that the second reading found lost is back, as `TestAReadThatIsGivenUpStopsFolding`. |

I ran the 32 old tests of stays against today's fold. Eleven pass unchanged, and N393's expected failure now passes. Their replacements in `stays/returns_test.go` ask only
whether the whole fold has the patient on a board. The old ones also ask the brief fold and another ward's phone, and count stays and alerts, so I put those twelve back.

In six of the other twenty, an order that 0.6.0 called due is no longer due. That would be dangerous if it had simply left the board. I counted the orders that are `unknown` too,
and every one is there. The thirteenth restored test holds that for 18 stories. The remaining differences are those that the first reading lists.

## The drill, since 71b4fec6

The radio and the older scenarios have not changed. No older gauge is kinder.

| Change | Verdict |
| --- | --- |
| An outbox's write is struck off when a holder has delivered it. | Sound. It applies only to absent authors. |
| The judge hears every change of standing, and checks `caught-up` too. | Stricter. Those claims now come from a hook in the server, and not from its status. `check` still reads the status. |
| No time is skipped while a server is proving its checkpoint. | It keeps skipped time out of the waits of reads, which shortens them. That time was the drill's and not the product's. |
| Phones' folders share files by hard links. | Sound. A phone gets its own newest file at boot, and damage replaces a file. |
| `seen_p99_ms` is new. | Somewhat kind. It ends when the engine has the post, and not when a screen shows it. Phones share one check of each signature. A viewer that closes, or a stamp, ends the wait without the post being seen. |
| In skipped time, a hub may spend those hours' airtime on posts at once. | A skipped stretch therefore says nothing of how late posts would be. |
| The phones of a grown site wait for its directory. | Sound, since a real site of that age has one. A grown site is still tidier than a real one: its phones all enrol together, so their shares are fresh and even. |
| The fleet owes a lost phone's copied writes. | Stricter than before. It owes only the unbroken run from a boot's first write, so it would miss a lost copy that follows an uncopied write. |

## Single changes

| Change | Verdict |
| --- | --- |
| `sim.WithSeed` | As strict for the two stories that had their own replacing. A story that names no seed is played unchanged each time, which can only make a mutant harder to catch. |
| A mutant moves to `kit-changes-race-among-browsers`. | Sound. Hubs now bring the roster by another way, which hid the mutant in the old story. That story must still pass. |
| `drugs/hazards_test.go` expects a warning for an unknown drug with no allergy. | Stricter. A known drug must still draw none. |
| `claims.go` compares a held-back chart unless the order's revision or its unplaced boots changed. | Stricter. It had excused every such chart. Stored summaries go by the same two things. |
| `stealPhone` waits for the erased phone's key to stop working. | Acceptable. Erasing the note and the key are separate steps, and the server is dead during the wait. It no longer shows that the key is gone by the time the note is, which nothing promises. |
| `awaitErasures` needs no server if only revoked phones with no roster are left. | Sound and narrow. No server can open a term then. |
| `bench/photo_backlog.py` replaces a script that demanded `local`. | As strict: the same phones, photos, 120 s and 1 GiB. |
| A chart with a referred patient's wristband gets one task. | The design changed. The test counts that chart's records exactly, and a new one forbids any write on a patient who has left. |
| `TestAnOutsideSplitDoubtsWhatWasStillOnAPhone` | Moved, with the same assertions. |

## Changes made to take chance out of the tests

These are the changes up to 6fe3909c. Four checks are looser:

| Change | Verdict |
| --- | --- |
| The browser's test of a standby subtracts the last socket's wait from its 5 s. | **Looser**, by up to 5 s. Chromium draws that wait, so the old test could fail by chance. Only the native twin now shows "within 5 s" as a user feels it. |
| The simulator ends a roaming phone's delay before it times the live view (N594). | **Looser.** A real site on such links misses the 2 s too, so promise 12 now states that limit. |
| The test camera sees three frames, and saw one. | Slightly looser. A Go test still reads one fixed picture. |
| `TestADrillLeavesTheKeptSiteAsItWas` has no live writes in its rebuild, and leaves out the harmed phone's. | Slightly looser there. It now compares the other writes one by one, and its check of the files is the same. |

| Change | Verdict |
| --- | --- |
| In `check`'s act on the doors, the client waits 60 s, and live passes take turns. | As strict. No promise gives those times, and a server may turn away a crowd of exports. Ended passes still come in a crowd. |
| `TestEveryLineIsWrittenAndAccountedFor` allows a fourth event. | Sound. It does so only if the server started after that write was due. |
| `awaitHeard`, `awaitAnyTwoOf` and `checkedWithServer` | Sound. Each waits for the condition that its promise states, and the assertions are the same. |
| The browser's test of the live view waits for the allergy before it opens the form. | Sound. `TestADoseFormAsksTheHubBeforeItWarns` covers a form that is opened sooner. |
| Two tests switch off the other phones while one writes. | Sound. They need a write with one copy. |
| Reads of a state that comes later became waits for the same value, in afterfire, headquarters and erasing. | Sound. |
| `losses.test.js`, `Phone.press`, the anchored "Connected", and `power-cuts.sh` with no kit at a restart | Stricter. |
| Following `next`, cloning a disk before reading it, `backUp`, ports, the zone, whole-word matches, and holding the app's lock | No assertion is weaker. |
| The roster remembers the last good certificate. | Sound. It compares the whole certificate, and remembers only one that passed. |

## A script that races with its own set-up

`overlapping-pages-stop-shares` gave no verdict on the released build. It counts the phones' shares after it restarts the server, and then waits for more, so it waits for ever if they have already come.
Its set-up stalled in 4 of 15 runs, and in 8 of 15 on a132aad1. Every phone had its shares each time. A copy that counts before the restart passed, with and without its control. That copy is not kept here.
