# A13. With one folder on two devices by turns, no write became safe

**Found by** an independent tester (a model).

**It showed** at a site of three, from the third turn.

**Cause.** Only the original's line counted. After two splits both devices were on clones' lines, and the original's had no device.

**Fix.** One device counts for each enrolment. When it is away and another is connected, that one takes its place.

**Test.** `TestWritesBecomeSafeWhileOneFolderIsUsedByTurns`, and `TestTwoDevicesOfOneEnrolmentAreOneCopy` for the other side.

**Cost.** At each turn, what only the absent device kept is copied again.
