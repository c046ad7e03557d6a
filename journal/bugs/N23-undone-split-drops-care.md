# N23: undoing a split reopened a stopped order

- **Found by:** an independent tester (a model).
- **How it showed:** An order was moved, given, and stopped for anaphylaxis. When the split was corrected it was due again, without the allergy or an alert.
- **Cause:** Stops followed their orders only while a split stood, and only undone merges raised doubts.
- **Fix:** A stop or a correction on the new wristband goes back with its record. The rest that was written there raises `unsorted`, with its allergies on both charts.
- **Test:** `TestUndoingASplitLosesNoStopAndNoAllergy`.
- **Cost:** Doses stay on the new wristband until someone sorts them.
