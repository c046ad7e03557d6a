# N335. A stray quotation mark in a short row can still take in the next

**Found by** a review of the fix of N332. **Fixed.**

**It showed** in a list typed by hand, whose first column is not numbered alike from row to row. One row leaves off its last cells and opens
a quotation, and a later row closes it in the same column. They are read as one patient, with the rows between in that cell, and exit 0.

**Cause.** The text is, byte for byte, what a spreadsheet saves for one patient with a note of two lines. Any rule that refuses the one refuses the other.

**Tried.** Taking separators with no space after them as enough. That refuses a whole saved file for a note such as "hot" and then "weak,pale".

**Fix.** The operator is asked, and the list waits for the answer. [Lists that ask](../lists-that-ask.md) has the reasons. `TestTheOperatorSaysWhetherAQuotationMarkHidesRows` tests both answers.
