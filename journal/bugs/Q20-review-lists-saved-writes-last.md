# A saved record that came back through review was listed last

**Found by** an independent tester (a model).

**How it showed.** The night shift's note came after the day shift's, in the export and on the chart.

**Cause.** Acceptance noted an event's former position, but not its place, as an import does.

**Fix.** It notes both. One event stays last: one whose author had seen a write that its phone has since sent again. That write has a new position and no note, and must not follow what saw it.

**Test.** `TestAReviewDoesNotChangeTheOrder`.

**A changed check.** Five of the simulator's stories then failed, because its judge demanded the order of new positions, which is this bug. It now demands the order of places, and takes a noted place only if its own record shows that the write was stamped there.

**Cost.** About 12 bytes on each accepted event. Those that 0.7.0 accepted are sealed, and stay where they are.
