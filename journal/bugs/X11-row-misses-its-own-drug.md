# X11: the row "epinephrine (adrenaline)" set no maximum for either

An independent tester (a model) found it on 0.7.0. So did "morphine IV" and "Ketamine inj.".

**Cause.** Any title that was not exactly a known name made a new drug.

**Fix.** A title is read as any name is. If it only qualifies a listed drug, its maximums are that drug's, for the route that it names. Otherwise it is a variant, whose maximums hold for a base that has none. Stored tables are mended on reading, and none is refused. See [the design](../three-answers.md).

**Test.** `TestAMaximumHoldsHoweverItsDrugIsWritten`.
