# N364. A second loss and import reopened a settled triage

**Found by** an independent tester (a model), in [N183](N183-own-export-undoes-later-care.md)'s fix. **Fixed.**

**It showed** when red was lost and imported with `--as-new`, and a nurse then wrote green. Those pages were lost and imported too. The chart said red, in dispute.

**Cause.** Green's `seen` names red's second position. The second import kept only its first.

**Fix.** An import follows a line under its second position too, and restates what later lines had seen. A move to another site needed the same.

**Test.** `TestARecordThatIsImportedAsNewTwiceIsStillReplaced`.

## N365

If green's page is not lost, it is sealed and cannot be restated. Red's `after` has room for one former position, and needs the first for its place in the chart and for its first successors.
The chart has an alert, which a new triage ends. A fix needs a record of the further positions that reaches apps too.
`TestARecordThatIsImportedAsNewTwiceIsStillReplacedByOneThatWasNotLost` is its test.

**Tried.** The import stamped such a record a second time, with the further position in that stamp's `after`, and a chart counted it among the record's stamps. The test passed, on a replacement too.
But once one other write had put the two stamps in different pages, the chart and the board were in dispute again, since a chain is read a page at a time. And an export does not give a second stamp's `after`, so a further import would lose it.
Mending both means a new field in exports, and a server that knowingly stamps an id again, against [the design](../../docs/internals/design.md). That is too much to seal into histories for a needless alert, so it was not kept.

**Fixed** by a note that lists every position that the record has had. See [the design](../imports-keep-their-order.md).
