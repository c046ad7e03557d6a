# N1152: a drug's plain daily maximum left out the doses that a looser row covered

**Found by** an independent tester (a model). The fix of N719 caused it, and N901's mended only the case of a stricter row.

**How it showed.** With `paracetamol | 3 g/day` and `paracetamol IV | 4 g/day`, a third oral gram after four IV grams drew no warning.

**Cause.** One question, which rows hold for a dose, also decided which totals it counts towards.

**Fix.** A dose counts towards every row that may describe it (`countsTowards`).

**Test.** `TestADailyMaximumCountsEachDoseThatItsRowMayDescribe`.

**Cost.** After a large total under the looser row, any dose under the plain one warns. 0.7.0 did the same.
