# C2: rows of the board said `whole` with half their records

- **Found by:** an independent tester (a model).
- **How it showed:** In a rebuild, thousands of rows had `missing:0` and lacked saved allergies.
- **Cause:** Rows were folded from a view of the history, and then judged by the live server, which had moved on.
- **Fix:** `charts.Standings` is taken in the same turn as the view. Rows are judged again when the unnamed positions or the directory change, and no longer by their mere number.
- **Test:** `TestARowsStandingIsThatOfTheRecordsThatItWasFoldedFrom`. The simulator holds a row's standing against its chart's.
- **Cost:** None; a row no longer takes a turn on the server's thread.
