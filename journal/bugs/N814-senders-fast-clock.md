# N814: sender's fast clock

- **Found by:** an independent tester (a model).
- **How it showed:** With the sender's clocks 3 hours fast, a tourniquet that was due in 10 minutes was due in 120.
- **Cause:** The file's time was never compared with the receiver's.
- **Fix:** A file from the future gives a notice and an alert, and its tasks are brought forward. Doses are not moved: two files would be moved by different amounts, which could put a pause before its start. A restated task is now known by its original, and not by its time.
- **Test:** `TestASendersFastClockPutsOffNoTask`.
- **Cost:** The journey's length hides as much of the error, and a slow clock cannot be told from a long journey.
