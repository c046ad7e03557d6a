# C7: "Any 1 of these 1 phones can rebuild everything" was false

- **Found by:** an independent tester (a model).
- **How it showed:** Five of six phones were written off and came back. A rebuild from the sixth gave 2,009 of 2,040 events.
- **Cause:** Nothing was owed for a phone that is never the freshest, so the number stayed at 1. The text left out who those phones were.
- **Fix:** Such a phone owes every page before the newest that it knows, and with no other phone no number is stated. The text names them, and gives the time of the oldest sync. A warning counts connected phones that are written off, and says to undo that.
- **Test:** `TestAPhoneThatIsNeverTheFreshestIsNotPromisedToRebuildAlone`, and `core/server/writtenoffcount_test.go`.
- **Cost:** After a start no number is stated until a phone has synced. A site where many phones keep only their ward's charts may state a larger one.
