# N364. A second loss and import reopened a settled triage

**Found by** an independent tester (a model), in [N183](N183-own-export-undoes-later-care.md)'s fix. **Fixed**, but for N365 below.

**It showed** when red was lost and imported with `--as-new`, and a nurse then wrote green. Those pages were lost and imported too. The chart said red, in dispute.

**Cause.** Green's `seen` names red's second position. The second import kept only its first.

**Fix.** An import follows a line under its second position too, and restates what later lines had seen. A move to another site needed the same.

**Test.** `TestARecordThatIsImportedAsNewTwiceIsStillReplaced`.

## N365, open

If green's page is not lost, it is sealed and cannot be restated. Red's `after` has room for one former position, and needs the first for its place in the chart and for its first successors.
The chart has an alert, which a new triage ends. A fix needs a record of the further positions that reaches apps too; none was tried.
`TestARecordThatIsImportedAsNewTwiceIsStillReplacedByOneThatWasNotLost` is expected to fail.
