# N136. A chart called its author a "former phone"

**Found by** the outside check, seed 50: once in 6.7 million lines.

**It showed** in a partial chart during a rebuild. One record and two missing ones were by "(former phone …)", which is how an imported record reads. The phones were on the site.

**Cause.** The API took the roster's names, and then read the chart. A phone's enrolment and its records can both come between the two. That is from reading the code; the run's log does not show the moment.

**Fix.** If the roster has gained a phone meanwhile, the chart is read again.

**Test.** `TestAChartNamesAPhoneThatJoinedWhileItWasBeingRead`.

**Cost.** One more look at the server for each chart. The board and the lists were not examined for the same fault.

**Still open.** The outside check, seed 7411, showed it once more after that fix: one chart in a rebuild, of 5.5 million lines. So the fix was not the whole cause.
Probably a phone can bring entries whose author's enrolment it lacks, and any author who is not on the roster is called a former phone. That has not been confirmed.
`TestAnAuthorWhoseEnrolmentHasNotComeIsNotCalledAFormerPhone` shows the naming, and is expected to fail.
