# Which test guards each fault of 0.3.0

## The problem

Two outside checks of 0.3.0 (`0676492`) listed 28 faults, most with several parts. Each had been fixed with a test, but nobody had run those
tests against the release. A test that would have passed there guards nothing.

## How they were run

Today's test files were copied into a tree of 0.3.0, and whatever did not compile was dropped. Where that took a test below, it was **ported**:
its lines about names that 0.3.0 lacks were cut, or a fault hook was added to the test store. The scripts were not committed.

Every failure was read. Two were for the wrong reason at first, such as a token that the spare did not have, and were ported until they showed the fault.
Four parts had no test at all, and have one now (*new*). Two of those passed on 0.3.0 as first written, and were rewritten.

Names leave out `Test`. The package is `server` unless another is given.

## Saved records that were lost

| Fault | Test | On 0.3.0 |
| --- | --- | --- |
| A failed read deletes | `TheLastHoldersFailedReadsLoseNothing` (ported) | 48 of 64 back after one error, and 0 after 3 s of them |
| The same, on a server | `AServersFailedReadsLoseNothing` (ported) | 0 of 64 back |
| The same, in a browser | `web/test/reads.test.js` (new) | 0 of 3 back, in the released app. `app/browser`: `AFailedReadIsNotDamage` passes there: the store returned the error, and the engine deleted. |
| Nothing is salvaged | `ABadBitInTheLastCopyLeavesItsAllergies` (ported) | 0 of 52 allergies back |
| A full review drops runs | `ExcludedRunsAreKeptWhileTheReviewIsFull` (new) | 0 of 20 for review |
| Lost copies are not made again | `EntriesOutliveTheWholeStaff` (ported) | 31 of 58 survive, and 0 of 32 in a large page |
| And nothing says so | `ASiteThatCannotMakeItsCopiesSaysSo` (ported) | `unsafe` is 0 |
| Revoking a server | `SafeWritesThatARevocationExcludesReachReview` (ported) | 0 of 20 for review |
| Its export says forged | `rescue`: `ARevokedServersRunsAreExportedForReviewAndNotCalledForged` (ported) | "forged or damaged history" |
| A page that runs past a revocation | `TheValidStartOfAnExcludedPageIsSalvaged` | 0 of 40 back |
| Duty dropped within the budget | `DutyWithinTheBudgetIsKept` (ported) | 17 of 20 kept, and nothing logged |
| The same, by remembered forms | `phone`: `RememberedFormsPushOutNoDuty` (new) | 187 of 500 kept |
| A read error at boot | `AnUnreadableWriteIsNotWrittenOver` (ported) | The write is gone |
| A stick's file that cannot be read | `store/diskstore`: `AReaderGetsTheOtherFilesWhenOneCannotBeRead` | Nothing is read. `RecordsAroundUnreadableSectorsAreRead` tests a function that 0.3.0 lacks. |

## False claims

| Fault | Test | On 0.3.0 |
| --- | --- | --- |
| A phone is written off, revoked, or both | `APhoneThatIsGivenUpIsAnExceptionWhateverWasHeardOfIt` | `whole`, with no exception |
| A roster from before the site began | `ARosterFromBeforeTheFirstRecordProvesNothing` (ported) | `whole`, with 0 events |
| A damaged roster, on a phone or a server | `OneDamagedRosterRecordNeverGivesWhole` | `whole`, with no exception |
| The same, on a stick | `e2e`: `AStickWithADamagedRosterIsNeverWhole` (new) | `whole`, with 0 of 15 events |
| A clone that is used by turns | `AFolderThatIsUsedOnTwoDevicesByTurnsGetsTwoLines` | It gets no line |
| An enrolment with too few witnesses | `AnEnrolmentNeedsThreeEarlierPhonesOrAllThatAreLeft` | It joins with one, or none. The model, `roster`: `NoSmallSiteCanReachAFalseWhole`, does not compile. |
| A claim does not age | `api`: `AChartStopsSayingThatNothingIsMissingWhenThePhonesFallSilent` | "Nothing is missing from this chart." |
| Silent holders still count | `ExposureDoesNotCountPhonesLongSilent` (ported) | Nothing would be lost, after 25 hours |
| A red 0 for safe records | `APageKeptInPiecesHasItsCopies` | 0 copies |
| `gaps` after a power cut | `AnAPIWriteInFlightLeavesNoGap`, `ARestartedServerNamesWhatItStampedBefore` | `gaps`, with every phone heard; [on 0.4.0 too](gaps-after-a-power-cut.md) |
| One key, two events | `TwoEventsUnderOneKeyAreShown` (ported) | Both are accepted again |

## Order

| Fault | Test | On 0.3.0 |
| --- | --- | --- |
| A frozen leader | `e2e`: `AWriteSentToAFrozenLeaderIsNotPutBeforeItsSparesWrites` (ported) | 70 is not last |
| A backup, or a phone that slept | `AServerThatKnowsOnlyOldTermsStampsAfterTheNewOnes` | 70, then 125 |
| Terms decide what is current | `clinic`: `TermNumbersDoNotDecideWhatIsCurrent` (ported) | BP 125 is shown. `ACallerIsStampedAfterThePositionThatItNames` tests a header that 0.3.0 lacks. |
| An import forgets what authors had seen | `e2e`: `AServersExportCarriesWhatEachAuthorHadSeen` | The dispute is gone |

## State that did not come back

| Fault | Test | On 0.3.0 |
| --- | --- | --- |
| An act is called done at once | `e2e`: `ARevocationWithNoPhoneAwakeIsCalledPending` | "Revoked the phone stolen." |
| A revoked phone gets a write in | `AWriteThatARevokedPhoneGotInFirstIsFlagged` | No exception |
| The review empties | `AReplacementKnowsWhatWasHeldForReview` | No exception |
| Tokens die with the server | `e2e`: `TokensAndTheirRevocationsTravelWithTheSite` | 401 |
| Slips | `ASlipDiesWhenItIsReprintedOrItsNameIsRevoked` (ported) | A reprinted slip works. `OnlyUnusedSlipsAreListed` tests commands that 0.3.0 lacks. |
| The paper is another site's | `setup`: `ThePaperAndTheFileAreOneKit` (ported) | A second kit is made, and the site starts |

## Stalls and crashes

| Fault | Test | On 0.3.0 |
| --- | --- | --- |
| A spare strands a phone | `serverhost`: `ASpareSendsAPhoneOnToTheLeader` (ported) | It never joins |
| A server keeps 127.0.0.1 | `serverhost`: `AServerThatStartsBeforeItsNetworkTakesUpItsAddress` (ported) | It never changes |
| A spare at headquarters | `serverhost`: `TheServerThatHasThePhonesLeads`, `AMirrorCopiesAndNeverTakesOver` (ported) | The field server yields, and the mirror takes over |
| One weak phone | `OneWeakPhoneHoldsUpNoOtherChart`, `OthersBacklogIsSafeWhileAWeakPhoneIsStillSending`, `APhoneThatLeavesItsDrawerStartsNoRebuild` | Other charts are `rebuilding`, and other writes not safe |
| Full phones stall a rebuild | `OutboxesWaitForKeepersThatAreBehindUntilTheyStopNaming` | Does not compile. The drill `full-phones` rebuilt in 173.9 s on the release, and in 2.7 s now; one run each, on a busy machine. |
| A full phone burns its processor | `phone`: `AFullPhoneDoesNotLookThroughItsRunsAtEveryInput` (new) | It does |
| A full site fills the channel | `AFullSiteLeavesTheChannelAlone` | 5,929,236 bytes in three idle minutes |
| Photos are sent at each reconnection | `PhotosThatAPhoneHadNoRoomForAreNotSentAgain` | 1,662,306 bytes for three |
| Unread exports and charts | `api`: `UnreadExportsTurnAwayOnlyExports`, `UnreadChartsOfPhotosAreBoundedByTheirBytes` (ported) | All 15, and all 29, are in memory at once |
| Many large writes | `api`: `ALargeWriteWithNoRoomIsRefusedWhole` | Does not compile, and was not ported. [Its memory was measured](request-limits.md#measured). |
| A thousand merged keys | `clinic`: `AThousandMergedKeysAreReadOnce` (ported) | Three of their summaries had not ended after 100 s |
| A deep body | `api`: `ADeepBodyIsRefusedAndOneThatIsStoredCanBeRead` (ported) | 201, at 9,998 deep |
| Clocks and certificates | `kit`: `NoClockSpoilsTheLeafOfChromiumOrFirefox` | "expired or is not yet valid" |
| An intact kit is refused | `kit`: `AKitIsFoundInWhateverSurroundsIt` | "damaged or mistyped", or "not a Lifeboat kit" |

## The rest

| Fault | Test | On 0.3.0 |
| --- | --- | --- |
| The unit keeps no USB copy | `e2e`: `TheUnitKeepsACopyWhereTheRuleMountsTheStick` | The unit names no copy. `TheCardOnTheStickWorksWordForWord` does not compile. |
| The intermediate has no constraints | `kit`: `TheIntermediateHasTheRootsConstraints` | It has none |
| Later damage is not logged | `serverhost`: `DamageIsLoggedOnceHoweverMuchCameBefore` (ported) | 101 lines for 300 faults |
| `.DS_Store` fails `verify` | `verify`: `EmptySheetsAndFileManagersFilesAreNotDamage` | It is called damage |
| A stolen server reads later copies | `e2e`: `ARevokedServerCannotReadLaterCopies` | It opens all 30 entries |
| Another site's copy | `e2e`: `AnotherSitesCopyUnderThisSitesNameIsLeftAlone` | It is not recognised |

## What the simulator draws

| Kind of fault | In `internal/harness/sim/draw*.go` |
| --- | --- |
| Passing read errors; budget cuts | `readsFail`; `budgetCut` |
| A change of the whole staff; large bodies | `rotation`; `photos` |
| Operators' acts at any moment | `actInTheDark`, `paperwork`, `retirement`, and single steps |
| Damaged rosters; restored witnesses; clones by turns | `damagedRoster`; `restoredWitness`; `clonesByTurns` |
| Revoked servers; one-sided splits | `theft`, `revokeTooSoon`; `headquarters` |
| A later write in an earlier term | `freeze`, `oversleep` |
