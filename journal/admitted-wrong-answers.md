# The wrong answers that 0.8.0 admitted

A review of 0.8.0 listed the wrong answers that its manual and journal admitted as limits, but not as known issues. Its numbers are not those of [smaller promises](smaller-promises.md).
Each row was tried again, by a test unless it says otherwise. A row that was open has a test that failed before its fix.

| Row | What it said | Verdict |
| --- | --- | --- |
| L11 | Forms do not warn while the site has gaps. | Was open. Fixed: [N4202](bugs/N4202-forms-pass-over-a-gap.md). |
| L13 | Timers end the doubt of another ward's unheard phone. | Changed by [the table of who has been heard](who-has-been-heard.md), and judged by `TestNoGivenDoseIsPlainlyDue`. A phone that had recorded no care on the chart in its last 4 hours, or a dose over 2 hours early, leaves the same evidence as no dose. To doubt those is to doubt every dose while any phone is silent, which is L48. |
| L14 | A found phone is not waited for until it writes. | Was open. Fixed with a server: [N4206](bugs/N4206-found-phone-is-not-waited-for.md). With none it remains, since no app can end a write-off. |
| L15 | Late paperwork with a return can leave a chart wrong. | Was open: the soak below found [N4208](bugs/N4208-discharge-after-a-filed-return.md), which now has an alert. **The common cause remains:** an answer to To sort still does not name the discharge that it follows. |
| L17 | A child's score is too low, and temperature, old readings and queues are ignored. | Temperature was open. Fixed: [N4203](bugs/N4203-childs-temperature-raised-no-flag.md). By reading, queues show flags, and a flag gives the time of an older reading. Respiratory distress would be a new sign to record. |
| L18 | Only forms check maximums. | Was open. Fixed: [N4200](bugs/N4200-overdose-that-passed-no-form.md). |
| L19 | A fast clock makes a dose look old. | Was open. Fixed: [N4201](bugs/N4201-fast-clock-makes-a-dose-look-old.md). |
| L20 | A referral can put two people on one chart. | Namesakes were fixed: `TestStaffAreAskedWhoseChartItIsAndTheirAnswerHoldsForLaterFiles`. No fix is possible for a sender's wrong merge of two people with like names, since its file is the same as that of a true one. `TestTwoPatientsWhomTheSenderHadMergedEachGetTheirOwnChart` has its undoing. |
| L21 | An app that missed saved records raises no hazard for unreceived blood. | Was fixed, since its hub now gives it those records: `TestAnAppThatMissedSavedRecordsRaisesUnreceivedBloodOnceItsHubHasGivenThem`. Until then its chart says that it lacks records. |
| L23 | The missing list cannot say whose records are gone. | **Not tried again**, since it takes a raid's drill. Where no index survives, nothing can say. By reading, a chart that may lack records is `partial` and not 404. A resent API write can still be listed as missing, as the API's manual says. |
| L24 | A lost record that awaited review stops marking its chart at a write-off. | Narrowed, since such a record now outlives its server: `TestHeldAndRejectedEventsOutliveEveryPhoneThatFirstKeptThem`. If it was lost before its wrapper was safe, the chart now keeps [a dated caution](bugs/L24-a-lost-held-record-leaves-no-mark.md). |
| L26 | Order can be wrong with one leader. | Mostly fixed: `TestAMistypedIDMovesNoWriteThatWasMadeAfterIt`, `TestAKitFromAFastClockDoesNotPutTheSitesTimeAhead` and `TestTermsFollowTheClockThoughTheKitHasNoDate`. A replacement that has heard nothing of the last term has only its clock, so no fix is possible. Package `order` states what is left. |
| L27 | Apps list one phone's writes out of order. | Was fixed: [S40](bugs/S40-a-phones-writes-out-of-order.md). The one export whose order changed was not tried again. |
| L28 | Imports can mislead in silence. | A status that is not plain was already a question: `TestAStatusInASentenceIsReadAsItIsMeant`. Free text has more words for a death now (`TestARemarkWithARarerWordForADeathIsAskedAbout`), but no list of words can be whole. A former site's file was fixed by [N481](bugs/N481-former-sites-file-as-new.md). What 0.5.0 dropped from a list is not stored, so only importing it again can show that. |
| L48 | Every dose is in doubt throughout an outage. | Was fixed: the six tests `TestDoubtIsRare…`. |
| L51 | A restored phone forgets its later forms, and a rebuilding server takes a second write under one key. | No fix is possible for the key: [K21](bugs/K21-one-key-two-events.md). **Open** for the restored phone, by reading. An id is a boot and a counter, on which a phone's order rests, so it cannot come from the form. Each write would have to carry its form's hash, and servers and charts drop the repeat. That was not built. |

Two leads from testers were true as well: [an age in dispute](bugs/N4204-disputed-age-does-not-travel.md), and [a result that is split off](bugs/N4205-split-result-leaves-its-request-closed.md).

## The judges

None reached its aim, which is 100,000 stories for the charts and 20,000 for each of the others. They had one to four cores of a busy machine.

| Judge | Code | Fresh stories | Failed |
| --- | --- | --- | --- |
| Charts | Before the fix of N4208, from seeds 910,000,000 and 920,000,000 | 25,000 | 1: [N4208](bugs/N4208-discharge-after-a-filed-return.md), now raised |
| Charts | With that fix, from 950,000,000 | 7,500 | 0 |
| Charts | `ba4510f2`, from 970,000,000 | 33,000 | 1: [N4210](bugs/N4210-started-infusion-is-due-after-a-merge.md), since fixed |
| Referrals | Before N4208's fix, from 930,000,000, and after it, from 960,000,000 | 4,000 and 1,000 seeds | 0 |
| Doses | Before N4208's fix, from 940,000,000 | 1,000 | 2 |

The charts' stories set no maximums, so they do not judge the hazard `overdose`. Later changes to that hazard were not soaked.

In both failed stories of doses, an order was struck and typed again just as its server was destroyed, and only the correction survived. Seed 940000004 then showed [N4207](bugs/N4207-chart-with-no-order-is-called-complete.md).
Seed 940000626 was [the judge's fault](bugs/N4570-the-judge-of-doses-wanted-an-unsaved-order.md): it wanted that order to be due, though it was never safe. Both fail on `9dc95739` too.

A later run, after the fixes of N4210 and N4570:

| Judge | Code | Fresh stories | Failed | CPU for each |
| --- | --- | --- | --- | --- |
| Charts | From 1,100,000,000 | 5,000 | 1: [N4571](bugs/N4571-a-colleagues-old-discharge-ends-a-new-arrival.md) | 0.1 s |
| Charts | With that fix, from 1,120,000,000 | 12,000 | 0 | 0.1 s |
| Referrals | Before it, from 1,060,000,000, and with it, from 1,070,000,000 | 2,000 and 1,000 seeds | 0 | 0.3 s |
| Doses | Before N4207's fix, from 1,050,000,000, and with it, from 1,080,000,000 | 800 and 500 | 0 | 1 s |
