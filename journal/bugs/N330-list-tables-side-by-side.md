# N330. Two tables side by side made one patient of two

**Found by** an independent tester (a model).

**It showed** as one chart with both names and the second patient's allergy, and exit 0. Of two Triage columns, the second was only a note.

**Cause.** A second column of wristbands became a note, while names and allergies were joined. Nothing compared columns that have one heading.

**Fix.** `twice.go` refuses a file with a second column of other wristbands, if it has the same heading or the other headings begin again after it. It refuses a row that differs under two columns with one heading, or that has another colour under a heading that speaks of triage.

**Not chosen.** Refusing every repeated heading: two Allergy columns, a name in two cells, and a second number such as an MRN all read rightly.

**Test.** `TestARowDoesNotMakeOnePatientOfTwo` in `service/patientlist`.

**Cost.** A list that gives a first and a later triage needs a heading changed. A list may have at most 1,000 columns.
