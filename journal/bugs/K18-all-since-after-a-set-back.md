# K18. An early chart's `all_since` was false after a clock was set back

**Found by** the simulator, and then excused.

**Ending.** Fixed.

**It showed** as a chart that claimed every record of the last four hours, and lacked the doses of a minute before.

**Cause.** An old run was taken to show that all before it in its term were old. But stamps return to the clock when that is set back.

**Fix.** A server opens a new term, and calls the roll again, before it stamps an earlier time than its last. The simulator's excuse is gone.

A phone's boots were also ordered against the snapshot by its clock alone. The later record must now name something as new as the snapshot's, or the chart waits for its pages.

**What went wrong.** The new term first kept the roll call, as a full page's does. The simulator called that a false `caught-up`.

**Tests.** `TestAClockThatIsSetBackDoesNotMakeARecentDoseLookOld`, `TestASnapshotIsRefusedWhereItCouldMislead`.

**Cost.** The site says `rebuilding` for a moment after such a correction. Terms that earlier releases stamped are as they were.
