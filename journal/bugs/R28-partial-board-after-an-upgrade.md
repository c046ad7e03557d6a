# R28. After an upgrade, a large site's board is partial for minutes

**Found by** a review of the project's own records. At 67 million events, the board was partial for 5 minutes and the report was absent for 15. **It is fixed in part.**

**Cause.** Another build or time zone discards every summary, and each chart is folded again, starting from those written on last. So a quiet patient in care, or a bag that had long been in stock, could be among the last to be listed.

**Fix.** Before it discards them, the index notes who was on the board and which bags were in stock, and folds those first. It reads only the rows' keys, and uses them only for the order of work.

**Test.** `TestWhatWasListedBeforeAnUpgradeIsListedFirstAfterIt` fails without the fix. On a folder that 0.7.0 made, with one patient in care and 9,000 later ones who had left, the first board had that patient while 4,501 charts were unread.

**What is left.** The lists say that they are partial until every chart has been read, and the report and a search by name wait for that. A blank server has no old rows, and starts with the snapshot's charts.
`TestABoardIsCompleteJustAfterAnUpgrade` is expected to fail.

| Way to end that wait | Why not |
| --- | --- |
| Trust the last release's summaries | Compared on that folder. The patient had an `SpO2` of 80: 0.7.0's row has no flag, and this release's has one. The board would be wrong, and say that it was whole. |
| Key summaries by a version of the fold | This release changes the fold, so it would gain nothing. A version that somebody forgot to raise would give the same wrong board. |
| Call the board complete once the old rows are folded again | A new fold can find a patient in care whom the old one did not. Only reading the chart shows that. |
