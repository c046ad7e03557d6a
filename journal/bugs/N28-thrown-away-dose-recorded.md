# N28. A dose that was thrown away was recorded

**Found by** an independent tester (a model).

**It showed** in two ways. Record, then Back and "Throw it away" before the check had answered: the dose was written. And with full storage, Back said
"not recorded" and offered to throw away a write that the engine already had, and made once there was room.

**Cause.** An attempt went on whatever became of its form, and Back did not know of the attempt.

**Fix.** A form that has been left during its check writes nothing, and Back always asks then. Once the engine has the write, Back offers nothing,
and the banner that says that it will be recorded stays. A failure after that is shown in a dialog. The app does not restart for an update while a write waits.

**Test.** The fourth and fifth steps of `web/test/presses.test.js`.
