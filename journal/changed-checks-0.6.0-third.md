# Changed checks since 0.5.0, the third reading

This follows [changed-checks-0.6.0-later.md](changed-checks-0.6.0-later.md). A model that wrote none of these changes read 50e2ea46, and the removed
and altered lines of tests, checkers and the manual from ebc62d78 to 55ac1904. A second model read what it added: see the end.
The browser tests and the outside check's stories were read, and not run.

| The change | Verdict |
| --- | --- |
| `TestASlowDiskSavesWritesThoughAStandbyHasBeenMet` (A12) | **Deleted** by 52cbfb63, which wrote K49's test over its file. It is back unchanged, in `slowstandby_test.go`, and passes. |
| `TestManyGleaningsDoNotBecomeManyRunsOnPhones` (N97) | **Looser, and mended.** One run a phone forbade the copies that N97's test asks for, so that bound was wrong. But it then had no bound on runs, and no look at the chart's allergies. Both are back: one run, and on the three keepers one more for each gleaning. |
| `clinic/oldsplit_test.go` (N203) | **Looser, and mended.** It cut `seen` by hand, so no fix in the phone could pass it. Its successor fails without the fix, but sets `Ties` itself. `TestPhoneRunSaysThatItHasSeenASplitOfManyTermsAgo` now fails if `phone run` does not. |
| `TestAPhoneThatCannotKnowItsUnreadFormsRecordsNoneTwice` (N350) | **Looser for a while.** With dca50dad an earlier release's unread form counted twice, and its passing case became an expected failure. That test had not been wrong. Since ff4a0c28 the form is refused again, and `TestAnUnreadFormOfAnEarlierReleaseCountsOnce` is as strict as the old case. |
| `sim/leftover.go` (N345) | Looser, and left. Only forgeries were left of the entry, so the old rule was wrong; without the story's two forgeries it passes. The excuse is only for positions that a shut-out phone forged. Like the older one, it does not ask whether a sound copy is left. |
| `check/judge`, an unknown author (N136) | Looser, and left. A disk that has lost an enrolment cannot give the name. The excuse needs the right phone's number, a rebuilding server, and a corrupted disk as the last fault, and the judge's own test holds each. Nobody has seen that the failed seeds were this case. |
| `sim/acts.go` (N282) | Stricter, but for one case: a closing when only written-off phones are left. Seed 81011502 fails the old rule with a second closing that no phone could hold, so that rule was wrong. |
| `sim/closing.go`, `claims.go`, `known_test.go` | Stricter: the excuses for void traces, forgers and shares of a lost term have gone. The stories of N132 and N243 are ordinary ones. |
| `TestAFormWhoseTraceCannotBeReadCountsOnce` (N161) | Looser in one thing, and left: a refusal where it asked for the first id. The promise is that a form counts once, and the id is unreadable just then. It now also demands that new forms are taken, and each first id afterwards. |
| The tests of N136, N183, N235 to N239, N269, N272, N295, N315, N317, K2 and K44 | Stricter: no longer expected to fail, and most ask for exact values. K2 has a new expected failure, with noise. |
| `clinic/tags_test.go` | Stricter. Each of the two values that changed keeps a patient on the boards, and the ward is now checked. |
| `TestAChartIsJudgedByTheReadThatGaveItsRecords` (N320) | As strict, one level lower. It fails if a chain is taken twice. |
| Safari's test (K51) | Unchanged but for a helper. The new one holds it to six failures exactly. |
| `identity.test.js` | As strict. It follows a warning that had been untrue. |
| The other Go tests | Helpers, signatures and added cases. |
| The manual | It promises less in four places, each the cost of a fix: `phones_needed` can be all but two after a write-off, a phone with read errors refuses a form that it may have recorded, an API write's second stamp can raise a dispute (N353, open), and more rows of lists are refused. An act after a closing may stay pending, and an author may be unknown, where it had given wrong answers. The other limits are narrower. |
| 50e2ea46 | Stricter. The stalled caller now obeys any deadline, and the boot test only changes its peer's address. |

A second model, which wrote none of these changes either, read those from 55ac1904 to 0174872f, and the first reader's own tests. It ran only the new tests in `clinic`.

| The change | Verdict |
| --- | --- |
| `TestMergingASlipFromTheLastStayBeginsNoOther` (N390) | **Looser, and justified.** The case of a discharge with no time was not wrong. It became N394's expected failure when its fix was undone for hiding a red patient, as step 3 allows, and a new case holds that return. But the expected failure tries only a triage, and only the chart: the drug order and the boards' list are no longer checked for it, and the README's row names no order. |
| `TestADeathWithDetailsToComeOrANumberedStatusIsNotBroughtIn` (N385) | Stricter. Every case is kept, and five are added. No other existing test or checker changed. |
| The manual on identity, a merged tag | Narrower, for N390's fix. Its cost is a case of N393. It does not say that "dated in the stay that ended" needs a discharge with an `at` (N394). |
| The manual on identity, a mended discharge | Stricter, but "however the patient came back" promises more than holds while N393 is open. |
| The first reader's tests (c247475c, 07788dd2) | Stricter: they only add checks. The slow disk's test is the deleted one, byte for byte. The test of `phone run` asks that the split's term is in `seen`, not how far. |
| The README's known issues | Each of the 23 rows names a test that is expected to fail under its id, N33's as a `todo`. No Go test is marked under another id. |

The case of an order, and the look at the boards, have since been put back in N394's test.
