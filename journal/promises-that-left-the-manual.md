# Promises that left the manual, or were narrowed

A review (by a model) compared the manuals of 0.5.0 and 0.7.0. Some promises had gone when the manual was shortened, with no word in the changelog, and others were narrower. The numbers are that review's.

## Those that left

All but one hold, and are in the manual again. A test marked * is new. The new ones passed at once, and none has been seen to fail against a broken program. The browser tests were read, and not run again.

| Promise | Result | Test | Page |
| --- | --- | --- | --- |
| P34 `except` names a restored phone's earlier self | Holds | `TestARestoredPhonesEarlierSelfIsAnException`* | commands |
| P48 A slip dies when remade or revoked | Holds | `TestASlipDiesWhenItIsReprintedOrItsNameIsRevoked` | phones |
| P48 A cut join finishes | Holds | `TestAJoinThatWasCutIsFinishedByRunningItAgain`*, `TestASlipIsJoinedOnlyOnceItsPhoneIsLetIn` | phones |
| P49 `--override` stays pending | Holds | `TestAnEnrolmentByOverrideIsPendingAndWitnessesNothing` | commands |
| P55 No root secret on a server's disk | Holds, after `init` and `serve --kit` | `TestTheKitsRootSecretIsInNoServersFolder`* | formats |
| P66 `verify --data` refuses a revoked server's checkpoint | Holds | `TestAReplacementListsEarlierServersAndRefusesARevokedOnesCheckpoint`* | commands |
| P69 `verify` works beside a running owner | Holds | `TestVerifyNamesDamageAndARestartRepairsIt` | commands |
| P73 A spare sends phones on | Holds | `TestASpareSendsAPhoneOnToTheLeader` | standby |
| P75 Phones try a standby after 2 s | Holds | `TestPhonesTryTheStandbyAfterTwoSecondsWithNoServer`* | standby |
| P77 Warnings of a low disk, a lost spare and no standby | Holds. The 30 s was only read, as `spareGrace`. | `TestEachLossOfProtectionIsNamed` | commands |
| P78 `servers` outlives rebuilds, with `new` | Holds. The three days were only read, as `NewFor`. | As P66* | commands |
| P80 `init` overwrites nothing | Holds | `TestMistakesAreNamedAndHarmNothing` | commands |
| P81 Any case, spacing or UTF-16; not two sites' kits | Holds | `TestRetypedKitsReadTheSame`, `TestTwoSitesKitsInOneTextAreRefused` | commands |
| P82 A `current` stick is whole at its `as_of` | Holds | `TestAStickAloneBringsBackWhatWasHeldForReview` | commands |
| P85 Unsent writes go last in a rescue | Holds | `TestARescueListsUnsentWritesLast`* | commands |
| P86 `import` checks the whole file, and waits until all is safe | Holds. Events for review are on one server alone, and it says so. | `TestImportChecksItsWholeFileFirstAndSucceedsOnlyOnceAllIsSafe`* | commands |
| P90 `status` tells of a phone of another protocol | Holds as 0.5.0's `status` table put it: a warning, with no phone's name | `TestTheOperatorIsToldOfCallersOfAnotherRelease` | commands |
| P110 The feed answers in a rebuild | Holds | `TestFeedAnswersInARebuild`* | api |
| P113 A patient comes before their first record | Holds | `TestFHIRGivesAPatientBeforeTheirFirstRecord`* | formats |
| P123 The ward's charts are kept whatever the budget | Holds. Older notes and vital signs give way, as before. | `TestTheWardsChartsAreKeptWhateverTheBudget`* | every-day |
| P126 One tab at a time | Holds | `rebuild.test.js`, "a second tab takes over" | phones |
| P127 Locks at each start, and after five idle minutes | Holds | `alarm.test.js`, which skips six minutes; every `reload` and `restart` in `phone.js` | phones |
| P127 Never an older protocol | Holds | `update.test.js`, "a release comes from another address" | upgrading |
| P127 Runs only signed files | **Open bug, [R7](bugs/R7-false-web-app.md).** The app's worker checks, but can itself be replaced. | `falseapp.test.js`, whose second part is expected to fail | Not stated |

## Those that were narrowed

These come from reading the changelog, the journal and the earlier manuals. "Wording" means that the program did not get worse.

| Promise | Verdict | Source |
| --- | --- | --- |
| P16 A damaged write is only logged | Partly mended: the app sends it again or tells its author, and `phone run` prints `damaged`. **Open:** the site is not told, and an earlier run's write is only logged. | [R34](bugs/R34-phone-run-hides-a-damaged-write.md) |
| P21 Order across a damaged outbox | Mended, if holders bring the writes and the phone's clock agrees | [M14](bugs/M14-lost-writes-listed-last.md) |
| P25 A chart depends on the zone, drugs, wards and terms | The price of features and fixes. The changelog gives those, but not this price. All four are on the roster, so servers still agree. | Changelog: 0.7.0's table of drugs, 0.6.0's records from two servers |
| P42 A chart that is quiet for 14 days | Wording. The cut was at about eight hours before 0.7.0. | [Charts in a long rebuild](charts-in-a-long-rebuild.md) |
| P45 1 GiB | The known cause is mended, but not tried at full size with all photos. **Open** at a very large site. | [K30](bugs/K30-long-missions-outgrow-the-server.md), [R12](bugs/R12-connection-closed-in-a-first-fold.md), [R13](bugs/R13-nearly-full-phones-stall-the-server.md) |
| P60 Damaged shares from 0.6.0 | **Open bug, R24,** with an expected failure. Mended for newer shares. | [K2](bugs/K2-search-for-right-symbols.md) |
| P61 Form tokens pass the budget | The stated price of never counting a form twice | [Forms and the outbox](forms-and-the-outbox.md) |
| P66 A forged archive that a server signed names no chart | A stated limit of the design. The archive is still refused. | [Checkpoints](checkpoints.md) |
| P68 A rehearsal believes a phone | Wording | 0.5.0's page on rehearsals had that limit. |
| P69, P102 A stopped folder needs `--kit` | The stated price of encrypted disks | Changelog, 0.7.0, Upgrading |
| P70 About 4 s | Wording. It was measured at 3.1 to 3.7 s after a death, and 5.1 to 5.5 s to the first receipt after a freeze. | [Two servers](two-servers.md) |
| P85, P87 A rescue needs other phones or the kit | The stated price of encrypted disks. The changelog names the file, and not the folder with no key. | Changelog, 0.7.0, Upgrading |
| P97 No spare takes a handover file | Wording: 0.5.0's code refused it too. `--kit` is the stated price of a fix. | [K41](bugs/K41-revoked-server-reads-handover.md); changelog, 0.6.0, Upgrading |
| P108 Flags come into a board's order | The stated price of a feature | Changelog, 0.7.0, Upgrading |
| P128 The summary has the latest stay | A stated change | Changelog, 0.7.0, stored records |
| P131 `late` only if a colleague acted without it | The price of the live view. The changelog gives the alert's new words, but not that fewer are raised. | Changelog, 0.7.0, Fixed; the clinical rules |
| P135 A dose with no order | A stated change: To sort, in place of a guess | Changelog, 0.7.0, stored records |
| P136 Doubtful clocks | Partly mended: a plainly wrong clock raises `clock`. **Open bug, N764,** with an expected failure. | [R9](bugs/R9-doubted-clock-hides-return.md) |
| P140 Readmission | A stated change: To sort, in place of a guess | Changelog, 0.7.0, stored records |
| P141 Two whole codes are two bags | A stated price: a double collection leaves the same records as a slip, so it raises `label`. | [K24](bugs/K24-brand-names-and-needless-alerts.md); changelog, 0.6.0 |
