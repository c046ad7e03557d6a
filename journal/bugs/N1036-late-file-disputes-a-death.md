# N1036: late file disputes a death

- **Found by:** an independent tester (a model).
- **How it showed:** A file that added only a note raised `death` on a patient who had died at the receiver.
- **Cause:** Every newest file wrote an arrival.
- **Fix:** A dead patient is admitted only by a file with care that is dated after the death.
- **Test:** `TestAFileDisputesADeathOnlyIfItTellsOfLaterCare`.
