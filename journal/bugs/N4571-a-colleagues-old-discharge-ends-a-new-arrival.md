# N4571. A colleague's old discharge ended a new arrival

**Found by** the judge of clinical truth: seed 1100001259. It is what [X3](X3-old-discharge-ends-present-stay.md) left.

**How it showed.** A patient's first stay was on paper. They came back, and the API admitted them. Ten minutes later a nurse typed the first stay's discharge, dated two hours before. The patient left the board, with no alert.

**Cause.** An undated arrival and an earlier discharge within 30 minutes were taken for one stay that was typed up at one sitting, whoever typed each. The discharge named the new stay, since the app knew of no other.

**Fix.** For a chart's first stay, one author must have typed both. Otherwise the patient stays on the board, under To sort.
Asking that of later stays too was tried. `TestADischargeEndsTheStayThatItsAuthorSaw` rightly refuses it, since there the author had another stay to name.

**Test.** The story `a-colleagues-old-discharge-ends-no-new-arrival.json`.

**Cost.** A stored first stay that two people typed up in that way is under To sort. If one person types both, the records are those of a stay that was typed up, and nothing can tell the two apart.
