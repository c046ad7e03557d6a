# A second reading of the checks for 0.9.0

A second reader (a model), who wrote none of the code, read `04bb5d09` with two questions. The machine was overloaded throughout, with a load of 40 to 120 on 32 cores.

## Did an old bug come back?

Testers' scripts show earlier bugs on the real programs. Of those that had passed on 0.8.0, or whose bugs have been worked on since, 30 failed or gave no verdict.
Where a right change had broken a script's set-up, a copy was adapted, and its verdict was left alone. "Passes" means with the trigger and without it.

**Part of one bug came back.** With no server, on a phone that has lost its date, the Transfuse form no longer warns that a unit has expired. 0.8.0 does. The hazard is still raised once a server has the record, and the script judges only that.
0.8.0 weighed a unit at `App.siteNow`, which falls back on the last sync. `check.draft` now takes the time from the page, which is then in 1970. Given the true time, the same call warns.

| Script | What stopped it | Result | The project's test |
| --- | --- | --- | --- |
| `expired-blood-no-hazard-after-clock-reset` | The call `checkUnit` became `check`. | Passes, but **the form's warning is gone**. | The hazard: `TestBloodThatHadExpiredByItsStampIsAHazardIfTheClockWasSetBack`. The warning: none. |
| `one-bag-counts-twice` | The same | Passes | `TestABagThatIsRecordedTwiceCountsOnce` |
| `second-arrival-takes-anothers-group` | The same | Passes | `TestTwoArrivalsWithNothingInCommonMayBeTwoPeople` |
| `short-local-label-hides-wrong-blood` | The same | Passes | `TestBloodWithNoReceiptIsAHazardUntilItIsChecked` |
| `corrected-registration-splits-referral` | Staff are now [asked](whose-chart-a-referral-is.md) whether a retyped patient is the same. | Passes with `--answer P-1=same`. With no answer there are two charts, each with an alert that names the other, and the script's "one patient" fails. | `TestARetypedRegistrationIsTheSamePatient`, `TestBothChartsHaveAnAlertIfNobodySaysWhetherARetypedPatientIsTheSame` |
| `waiting-for-phones-says-zero` | Any fifth of the phones now return a photo, so two of its eight left nothing to wait for. | Passes with 20 phones. It said 2, and took 2. | `TestThePhonesThatPhotosWaitForAreCounted` |
| `missing-return-is-not-in-care` | Its author is now chosen as a keeper, so no phone had only the index. | Passes with another author | `TestAPatientWhoseReturnIsMissingIsNotSaidToHaveLeft` |
| `accepted-dose-is-to-be-recorded-again` | A form's question has a new button, and a danger needs a reason. | Passes | `TestAnAcceptedWriteIsSavedWithNoRestart` |
| `rejected-discharge-hides-patient` | The same | Passes | `TestARejectedWriteCountsOnlyIfItIsAcceptedAfterAll` |
| `decided-wrong-blood-leaves-no-trace` | The same | Passes | `charts.test.js` |
| `extra-word-skips-maximum-and-stop`, `table-row-misses-its-own-drug` | The same | Both pass | `TestAMaximumHoldsHoweverItsDrugIsWritten` |
| `second-allergy-in-one-box-unchecked` | The same | Passes | `TestEachAllergyInOneBoxIsCheckedOrSaidNotToBe` |
| `form-misses-allergy-in-a-burst` | The same | Passes | `TestAFormHearsOfAnAllergyThatCameInABacklog` |
| `revoked-servers-record-returns-offline` | The same | Passes | `TestARevokedServersRecordStaysOutWhenTheAppOpensWithNoServer` |
| `offline-over-a-day` | The same | Passes | `TestUnsentWritesStayOnTheirChartsHoweverLongThereIsNoServer` |
| `used-unit-next-day` | The same | Passes | `TestAUsedUnitIsKnownForTheWholeMissionWithNoServer` |
| `listing-a-drug-ends-its-allergy-warning` | The note under the field has gone. The form stops instead. | Passes | `TestListingADrugSaysNothingOfItsClass` |
| `language-file-passes-and-misleads` | Its sound file lacked two new kinds of task. | Passes | `TestATranslationIsTakenOnlyIfTheAppWouldWordItRightly` |
| `photo-receipt-says-saved` | The Photo form has a second file input. | Passes | `TestAPhotoIsNotSavedUntilItsPictureIs` |
| `clear-background-turns-black`, `guarded-canvas-spoils-photo` | That, a preview that is now a canvas, and no ImageMagick | Both pass | `camera.test.js` |
| `photo-holds-up-later-allergy` | The same | Passes | The story `pictures-delay-no-record` |
| `other-engines-ward-round` | The same | Passes | `engines.test.js` |
| `newest-first-readings-stall-board` | Probably the load: the server got 33 s of CPU in 70 s. | Passes unchanged. The board took 27 s. | `TestALongChartThatCameNewestFirstShowsItsLatestReading` |
| `restart-loses-recovered-allergy` | The replacement did not serve the chart from a snapshot within 10 s. | Passes unchanged. That set-up has failed twice under load, and **the cause is not known**. | `TestNoActLosesWhatOnlyASnapshotHas` |
| `photo-backlog-kills-server` | Its 3,240 photos were not stamped within 120 s, twice. | Passes with a longer wait: about 210 s, in 652 MiB, never stalling. It was not run without its trigger, nor timed against 0.8.0. | `TestABacklogOfPhotosIsNotKeptInMemory` |
| `firefox-reopened-finds-no-hub` | Nothing | **Fails**, and passes without its trigger. It is the known issue D2. | None |
| `held-writes-take-the-stamping-thread` | Probably the load | **Fails** unchanged, as on 0.8.0 (S60). With 200,000 held writes, an idle server uses a core, a read of a short chart costs 9 CPU-s (2 was reported on 0.8.0), and `review list` ends the term. It was not run without its trigger. | None at that commit |
| `daily-report-of-many-patients-kills-server` | Its 200,000 patients were not saved or read in time, twice. | **No verdict** (S58) | None at that commit |

The project's tests were matched by their names and by the bugs' entries. They were not run against the old bugs.

That warning is back ([N3831](bugs/N3831-no-warning-of-expired-blood-with-a-lost-date.md)).

## Is each changed check as strict as before?

These are the tests, judges and scripts that were changed or deleted between `9993d0f5` and `04bb5d09`. A planted fault was built in through an overlay.

| Check | What changed | Verdict |
| --- | --- | --- |
| `web/test/phone.js`, `goOn` | It presses again for any finding that is new. | **Looser.** Its reason is a server that falls silent between presses, but it also passes a danger that the first press left out, unless the test names that one. It should go past only findings about a lost server or phone. |
| `rtc`, `TestALinkFromBeforeARestartIsNotKeptAlive` | It polls for up to twice the limit, where it checked once at the limit. | **Looser in time.** Answering for 3.8 s, and not 2, passed twice. Answering for ever failed 5 of 5. The product now counts steps, so the old check would race. A fake clock would give the exact bound back. |
| `e2e`, `TestARehearsalRestsOnThePhonesAloneAndChangesNothing` | A new term is excused if the log says that the server stood still. | **Looser.** Any such line excuses it, even one from before the rehearsal, or of a stall that the rehearsal caused. |
| `sim/nextterm.go`, for `dailyterm.go` | No new roll call is demanded after a freeze, or after any direct change of term. The unheard must be the same across a freeze. | Looser by design: the old demand after a freeze was the bug. It is still made after a start or a rival's term. A server that kept its roll call after a rival's term failed at least 12 stories. The deleted test moved unchanged. |
| `drill/frozen_test.go`, eased earlier | It counts round trips, where it had a p99 of 6 s. | It still finds its bug. With `Replicator.late` always false it failed 2 of 2, at 81 and 82 trips against 60, and so did `pocketed-keepers.txt`. On a machine too slow for 60 trips in the wait, only the story would. |
| `drill/pace.go`, `rig/card.go`, `machine.go` | A slow card that is still writing counts as work, for five minutes at most. | As strict. It decides only when the drill skips on. |
| `drill/stage`, `rig/rig.go` | The servers' calendars stop with the drill's. | As strict. The margin is still 2 s. |
| `web/test/losses.test.js` | A chart may be partly back. It waits for every phone to sync. | As strict about the product. The dropped equation described the set-up. The counts on the screen are still exact, and no lost page may have an index. |
| `web/test/liveview.test.js` | The form may name either silent phone. The chart must then name the desk. | As strict. That line is a wait, and the checks after it are unchanged. |
| `check/judge/except.go` | Two new wordings | Clashed acts excuse no write. Events that were turned away excuse only so many, each by name, as held ones do. |
| `sim/atrest.go`; `api`'s `site_test.go`, `import_review_test.go`, `import_local_test.go`; `web/test/ward.js` | An excuse and `PauseAfter` have gone, and more is asserted. | Stricter |
| `api`'s `bags_test.go`, `stored_test.go` and other `import_*_test.go` | Pages are ended, and lost by position. `importOwn` allows a part of a file. | As strict. `importOwn` no longer shows that a whole export needs no `--partial`, which `importLines` is left to do. |
| `api/lent_test.go` | 22 records, and not 23 | As strict. The dose is now always on a closed page, and the count is exact. |
| `acts_test.go` | A repeated write-off is recorded. | The old assertion was the bug (S17). |
| `clinic/current_test.go` | One clerk's second triage of the same minute wins. | The old assertion was the bug. A new case keeps the dispute between two clerks. |
| `app`, `TestChangingAnOrdersAmountEndsNoDoubt` | It waits four hours before a new order must be plainly due. | The old assertion was the bug (N3000). |
| `e2e`'s `startsWith`, `web/test/site.js`, `story.ndjson` | An export's end mark is left out of comparisons, or added. | As strict |
| `wording_test.go`, `browser/encrypted_test.go` | One setting may be set again. A third copy of the key is spoiled too. | As strict |
| `mutants_test.go`; the tests of `drugs`, `rollcall`, `sharebook`, `syncs`, `terms` and `folder`; `acceptedoutside_test.go`; `app`'s `site_test.go` and `review_test.go` | They follow new signatures and fields. | As strict |
| `alarm`, `doses` and `sites.test.js`; the other helpers in `web/test` | They measure the element that is on the screen, and keep programs' logs. | As strict |
| `scripts/test`, `scripts/race` | Each kind of test has the machine to itself. | The same tests, with the same limits |
| All others | Cases were only added. | Stricter |

Since this reading, `goOn` fails on a danger that the first press left out, and only a pause during the rehearsal excuses its new term. The `rtc` test is still looser in time.
