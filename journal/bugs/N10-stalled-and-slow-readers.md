# N10 and N24. Paused exports blocked all questions, and slow ones were cut short

**Found by** an independent tester (a model).

**Cause.** Four commands whose readers had paused held all the memory that large reads share, with no limit on their time. The API had the opposite fault: it cut off a caller when one write had waited 30 s. The system's buffers take megabytes and then nothing until a third has gone, so a steady reader of a few kilobytes a second looked stalled. K34 was a second way to cut a slow export.

**Fix.** One rule for both (`bound/readers.go`): a caller that has taken nothing for 30 s is cut off when another request needs its room. Exports may hold only three quarters of that memory.

**Tests.** `TestAStalledCallerKeepsItsRoomOnlyUntilAnotherNeedsIt`, `TestExportsLeaveRoomForAQuestion`, `TestACommandThatHasStalledGivesUpItsRoomToAnother`.

**Cost.** Three exports at once, where there were four. A dead caller's connection lasts up to half an hour.
