# S2. An export that was cut between lines imported as whole

**Found by** an independent tester (a model), who killed the server during `export`.

**It showed** at the site that imported the file: "All 18432 events are in the history, and safe", of 30,002. It was `whole` with no exception, and a chart that had lost its allergy said "Nothing is missing".

**Cause.** A JSON Lines export had neither a count nor an end, and is sent in whole lines.

**Fix.** Its first line has `begins_export`, and its last has `ends_export` with the number of lines. Both the server and a rescue write them through one `export.Marker`. `import` refuses a file that has begun and not ended, or that has fewer lines than it counts.
A cut file may be the only copy left, so `--partial` takes it, even with a torn last line. The site then records one made-up position as missing, which a whole export that goes as far closes (see N3700).
A file with no marks is of 0.8.0 or earlier. It is taken, and `import` says that it could not check its end. That is not put under `except`, where nothing could ever clear it.
An export of a stopped server whose disk is damaged names such a position too, in `missing_unnamed`.
The CSV and FHIR exports end with a mark too, for their readers. The list of `patients` has none, since it can be imported as any other list, and the mark would become a patient's note.

A line of its own for the end was the other choice. It would have broken every program that reads each line as an event.

**Tests.** `TestAnExportThatIsCutAtAnyByteIsNotTakenForWhole`, `TestACutExportIsRefusedOrLeavesAGapThatAWholeOneCloses`, `TestOnlyAnExportThatHasNotFailedHasItsEndMark`.

**Cost.** A later export no longer starts with the bytes of an earlier one, since that one's last line has the mark. No design can keep that and also show a cut.
