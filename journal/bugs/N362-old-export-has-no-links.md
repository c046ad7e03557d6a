# N362: an export of 0.6.0 has no links between a phone's boots

**Found** in the work on [N361](N361-import-undoes-the-order-of-a-late-stamp.md#n362), which has the first attempts. **Fixed for an import that is made now. It cannot be fixed for one that 0.6.0 made.**

**It showed** when a late record's successor was lost and imported again. The late record was then listed last, and was current.

**Cause.** The link was on the lost page, and the file does not state it.

**Fix.** The file does imply it. Release 0.6.0 listed a record ahead of its position only where a link put it before the next line. The import now notes that on the line (`rescue/oldlinks.go`), and asks no clock.

**Test.** `TestALateRecordKeepsItsPlaceWhenAnOldExportRestoresItsSuccessor`. Its file is today's export with the links taken out.

**Cost.** About 15 bytes on such a line.

**Left.** An import by 0.6.0 stored neither the link nor the file's order. A record that was stamped late then looks like one that was written later, after a restart that set the clock back.
The chart has [an alert](R23-old-import-hides-a-late-record.md). It is a limit of promise 3, and `TestALateRecordThatOnlyItsClockShowsToBeLateRaisesAnAlert` holds that alert. What 0.7.0 has imported already is not mended either.
