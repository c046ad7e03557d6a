# E12: the daily report counted an addendum as an operation

- **Found by:** an independent tester (a model).
- **How it showed:** An amputation that was ticked in an addendum counted on the addendum's day, or twice if its note was ticked too.
- **Cause:** Each `surgery` record was counted by itself.
- **Fix:** `operations.go` gathers an operation's ticks with its addenda's, and counts each code once on the day that it began. A struck operation's addenda count nothing. One whose operation is not on the chart is under Not counted, and so is a `start` that cannot be read.
- **Test:** `TestAnOperationCountsOnceWithItsAddendaOnTheDayThatItBegan`.
- **Cost:** Past days' reports can change.
