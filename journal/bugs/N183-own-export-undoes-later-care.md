# N183. The site's own export, imported over absent pages, made replaced records current

**Found by** an independent tester (a model). **Fixed.** For a further move, see [N270](N270-records-imported-as-new-and-moved.md).

**It showed** when a rebuild lacked old pages and the operator imported last night's export. A patient who was triaged red and later green read red, with an alert. `import` had reported plain success.

**Cause.** With no index of a page, the server does not know where an event was, and stamps it afresh. Its successors name only the old position in `seen`, and they are sealed.

**Fix.** Such an event now has its old position in its `after`, for which a server's export gives nothing (`event/former.go`). That counts as one of its stamps, and the fold takes the record in its old place.
It is in the entry, so phones and replacements need nothing more. `import` still asks for `--as-new`, since the phones that have the pages would do better.

**Why the gap stays, and the positions are new.** A line has no seal, lacks the link between a phone's starts, and may have been edited. To put it at its old position, the server would sign other bytes than a late phone or a checkpoint has there.
Nor can the file show that it has all that the page had. So the site goes on saying that those positions are missing.

**Wrong guesses.** The first fix only refused the file. We took it that an event had no field free for the old position, having looked only at `seen`, and that it would take a record on the roster.

**Tests.** `TestRecordsThatAreImportedAsNewAreStillReplaced`, the one after it, and `TestAChartReadsAsItDidOnceALostStretchIsImported`, which holds drawn charts to what they were.

**Cost.** An import that 0.5.0 took now needs the flag. About 14 bytes of index for each such event. What 0.5.0 imported so has no old position, and keeps its alerts.
