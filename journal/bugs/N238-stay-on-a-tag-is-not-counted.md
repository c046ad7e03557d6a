# N238. A stay that began on a tag was not counted once it had ended

**Found by** an independent tester (a model). 0.5.0 never counted it.

**Cause.** A triage stood in for an arrival only until a real arrival, move or discharge followed (N94). The stay then joined the one before.

**Fix.** It stands for good, if the author of the next such record had the tag on their chart. [N300](N300-N304-stays-that-began-on-a-tag.md) has the rule.

**What failed before.** N94's second try kept it whatever followed, and put patients who had gone home back on the board.

**Test.** `TestAStayThatBeganOnATagIsStillCountedOnceItHasEnded`.

**Cost.** Past days' reports can gain an arrival.
