# S54. Other people's text reached the terminal raw, and some CSV cells were unmarked

**Found by** an independent tester (a model).

**How it showed.** A line break in a referred patient's name made `admit` print a line of the sender's choice. A note of `1/2`, or a phone named `007`, had no apostrophe in the CSV export.

**Cause.** Each command had to remember to escape each value. The CSV files had two ways to mark a cell, and the weaker stopped only formulas.

**Fix.** The helpers that commands print through escape every argument, unless it is marked `verbatim`, as a whole file is. A command's last error keeps its line breaks, and no other control. The weaker way of marking cells is gone.

**Tests.** `TestOtherPeoplesTextAddsNoLineAndCommandsNoTerminal`, `TestEveryTypedCellOfAnExportStaysText` and `TestEveryCellOfATableButItsFlagsStaysText`.

**Cost.** A program that reads CSV must take a leading apostrophe off more cells. `access` no longer puts a backslash before a quotation mark or a backslash.
