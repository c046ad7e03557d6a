# N332. A stray quotation mark took in the rows below it

**Found by** an independent tester (a model).

**It showed** when one note opened a quotation and a later one ended in an inch mark. Two patients vanished, a third lost an allergy, and the command exited 0.

**Cause.** Such a text is good CSV with one long cell. Only marks that stood alone were doubted.

**Fix.** `takesInRows` in `service/sheet` refuses the file if a cell of several lines has a tab in pasted text, or a line with two signs of being a row: a row's number of cells, separators set as between cells, a first cell numbered as its own row's is, or a row left uneven. Lists of staff are read by the same code.

**Not chosen.** Counting separators alone, which refuses notes of several lines with commas in them.

**Test.** `TestAStrayQuotationMarkTakesInNoRows` in `service/patientlist`.

**Cost.** A true cell whose lines look just like rows must be put on one line. Rows that show only one sign cannot be told from prose, and are still read as the cell that CSV says they are (N335).

**Since replaced** by [a question to the operator](../lists-that-ask.md). Its cases are in `TestTheOperatorSaysWhetherAQuotationMarkHidesRows`.
