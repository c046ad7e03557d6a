# N333. A ditto mark became an allergy and a ward

**Found by** an independent tester (a model).

**It showed** with the mark quoted as a spreadsheet saves it, and with "ditto".

**Cause.** Only the bare mark was refused, and only because it broke the CSV.

**Fix.** A mark or a word that stands for the cell above refuses its row, in any column but a note. It is not filled in, since the sheet may have been sorted since.

**Test.** `TestADittoMarkIsNoValue` in `service/patientlist`.

**Cost.** None.
