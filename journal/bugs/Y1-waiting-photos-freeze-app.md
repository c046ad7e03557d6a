# Unsent photos froze the app

**Found by.** An independent tester (a model).

**How it showed.** With 600 photos waiting, the app took 950 MiB, and a dose waited 12 s.

**Cause.** Six callers wanted ids or states, and got them from a call that read every body from the disk. Each start also copied every picture into the chart cache.

**Fix.** `Phone.Unsaved` reads nothing, and the chart cache's list of writes has their entities. A waiting picture is read only to be shown, or once to be listed.

**Test.** `TestScreensReadNoWaitingPicture`: 72 reads before, and none after.

**Cost.** None known.
