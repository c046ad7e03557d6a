# The scripts of old bugs, on 0.9.0

A reader (a model) who wrote none of the fixes ran the testers' scripts on `2be14f5b`. Each shows one earlier bug on the real programs. The machine had a load of 35 to 115 on 32 cores.

**No old bug showed.** Of 364 scripts, 334 passed as they are written, 3 failed, and 27 gave no verdict. One more boots a virtual machine, and was not run.
For those 30, a copy was made with its set-up adapted and its verdict left alone. All 30 then passed. One led to a new fault of speed, [N4600](bugs/N4600-a-backlog-of-pictures-slows-as-it-comes.md).

## Those with an earlier verdict

[The second reading](second-reading-0.9.0.md) names the project's test for each.

| What stopped them | Scripts |
| --- | --- |
| A form's question has a new button, and a danger needs a reason. | `accepted-dose-is-to-be-recorded-again`, `rejected-discharge-hides-patient`, `decided-wrong-blood-leaves-no-trace`, `extra-word-skips-maximum-and-stop`, `table-row-misses-its-own-drug`, `second-allergy-in-one-box-unchecked`, `form-misses-allergy-in-a-burst`, `revoked-servers-record-returns-offline`, `offline-over-a-day`, `used-unit-next-day` |
| The call `checkUnit` became `check`. | `one-bag-counts-twice`, `second-arrival-takes-anothers-group`, `short-local-label-hides-wrong-blood`, `expired-blood-no-hazard-after-clock-reset` |
| The Photo form has two inputs, and its preview is a canvas. The last four also need ImageMagick. | `photo-receipt-says-saved`, `clear-background-turns-black`, `guarded-canvas-spoils-photo`, `photo-holds-up-later-allergy`, `other-engines-ward-round` (failed) |
| The note under the drug's field has gone. | `listing-a-drug-ends-its-allergy-warning` |
| A task has two more kinds. | `language-file-passes-and-misleads` |
| Two phones of eight now return a photo. It passes with 20, of which the author is away. | `waiting-for-phones-says-zero` |
| Its author is now a keeper. | `missing-return-is-not-in-care` |
| Staff are asked whether a retyped patient is the same. With no answer there are two charts, each with an alert, even with the trigger left out. | `corrected-registration-splits-referral` (failed) |

## Those that are judged here

| Script | What stopped it | Verdict | The project's test |
| --- | --- | --- | --- |
| `removed-carer-signs-in-as-her-twin` (failed) | `signIn` now answers `"wrong"`, which the script took for true. | The script is wrong. She is refused, and her note asks for a reason. | `TestNamesThatLookTheSameAreOneCarers` is stricter on names, with six pairs. It tests the key, and not a sign-in after a removal. |
| `crash-undoes-change-of-site` | With no server, a phone that has just joined asks whether the wristband was somebody else's. | The question is right. It passes once that is answered. | `settings.test.js`, "cannot undo a change of site by losing its last writes" |
| `lost-write-between-copies-unlisted` | Its one large write is now copied in time, so there is no hole. | With twelve large writes there are ten holes. Each is listed, and the site says `gaps`. | `TestAHoleInAPhonesCountersIsListedAndMarksCharts` is stricter. It also checks the chart, the dose and the write-off. |
| `reviewing-photos-kills-server` | The queue keeps its last 32 MiB for other records, so it holds 783 of the 880 photos. The standing counts the other 97. | The change is right. With 780, two lists at once take the server to 210 MiB. | Those of [S58](bugs/S58-one-read-exhausts-a-server.md), which bound the reads. None measures a real server's memory. |
| `photo-backlog-kills-server` | Its photos were not stamped within 120 s. | The server is not killed, and peaks at 669 MiB. But the wait is no fault of the machine: it is N4600. | `TestAPictureThatComesLateDoesNotRewriteItsPagesOthers`, expected to fail |
| `restart-loses-recovered-allergy` | With one phone of five left, the replacement did not serve the chart from a snapshot within 10 s. | It passed 66 times since, four of them with random pauses. **The cause is still not known.** | `TestNoActLosesWhatOnlyASnapshotHas` |

The last one gives its phones a fixed 4 s to be sent a snapshot, and a phone that has been measured as slow is sent none. Either would explain it, but neither was seen: the later runs were set to keep the evidence, and none failed.

The adapted scripts also pass with their triggers left out, but for the referral's, and for the backlog of photos, which was not run so.
`firefox-reopened-finds-no-hub` passed, though D2 is still listed. The scripts of S58's daily report and of S60, which had not passed at the second reading, now do.

## The independent check, and the release's steps

| What, on the same product | Result |
| --- | --- |
| `check local`, whole, with seed 1, beginning on 0.8.0 | 206,256 writes and 311 million demands, in 51 minutes. Three sites passed. On the main one, **two demands of one claim failed**: [N4601](bugs/N4601-no-early-board-once-the-essentials-are-back.md). |
| The kept folders, of 0.1.0 to 0.9.0 | All open whole. `0.9.0` is from `9993d0f5`, and `0.9.0-second` from `2be14f5b`. |
| A fresh clone | The README's drill passed, in 195 s with its build. Its walk gave `whole`, and the allergy. `scripts/release` made five archives, with no Android app. |

`lifeboat demo` and `scripts/vulncheck` were not run.
