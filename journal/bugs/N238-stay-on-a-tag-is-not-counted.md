# N238. A stay that began on a tag is not counted once it has ended

**Found by** an independent tester (a model). **Open.** 0.5.0 never counted it.

**Cause.** A triage stands in for an arrival only until a real arrival, move or discharge follows (N94). The stay then joins the one before.

**The attempt.** Keeping the arrival for good was N94's second try. It put patients who had gone home back on the board, which is worse.

**Test.** `TestAStayThatBeganOnATagIsStillCountedOnceItHasEnded`, which is expected to fail.
