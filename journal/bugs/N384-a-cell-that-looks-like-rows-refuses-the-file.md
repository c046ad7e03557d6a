# N384. A cell whose lines look just like rows refuses the file

**Found by** an independent tester (a model). **Fixed.** It is the cost of the fix of N332.

**It showed** when a cell has several lines, with as many separators as a row has and no spaces after them: "penicillin,sulfa" and then "latex,iodine,nuts", in a list of three columns. The error names the line, and says to put the cell on one.

**Cause.** The text is, byte for byte, two typed rows with a stray quotation mark in each. To read the one as a cell is to lose a patient of the other, with exit 0 (N335).

**Fix.** The operator is asked, and the list waits for the answer. [Lists that ask](../lists-that-ask.md) has the reasons. `TestTheOperatorSaysWhetherAQuotationMarkHidesRows` tests both answers.
