# N382. A wrapped heading or a pasted list of points refused the whole file

**Found by** an independent tester (a model). The fix of N332 caused it.

**It showed** as "no row has headings" for a title over a heading of two lines, and as a stray quotation mark for a pasted note with numbered points.

**Cause.** A title's one cell was taken for the table's width, and any tab in a cell for a sign of rows. The true failure was hidden unless every separator failed, even those that the text lacks.

**Fix.** Rows of one cell give no width. A tab after a point's number or bullet is no sign, unless the row is marked so too. A failure is reported if each separator in the text fails.

**Test.** `TestACellOfSeveralLinesIsNotTakenForRows` in `service/patientlist`.

**Cost.** None known. N384 is what remains.

**Since replaced** by [a question to the operator](../lists-that-ask.md). Its cases are in `TestTheOperatorSaysWhetherAQuotationMarkHidesRows`.
