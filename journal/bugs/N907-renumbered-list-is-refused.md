# N907: a list whose rows were renumbered was refused

**Found by** an independent tester (a model). The fix of N708 caused it.

**How it showed.** After a patient was added at the top, every row below was refused.

**Cause.** The column of row numbers is kept in the note, and the note was compared with the chart.

**Fix.** A whole number under a usual heading for row numbers, or none, is not compared.

**Test.** `TestARowWhoseNumberHasChangedIsStillKnown`.
