# D9: a move to the mortuary brought a patient back to life

- **Found by:** an independent tester (a model).
- **How it showed:** After a move or a merge, a dead patient was on the board with doses due, and no alert.
- **Cause:** A death was a discharge like any other, and whatever followed one was a readmission.
- **Fix:** A death stands until it is corrected, and ends every order. What suggests life afterwards raises `death`.
- **Test:** `TestOnlyACorrectionUndoesADeath`.
- **Cost:** A living patient whose chart has a mistaken death stays off the board until it is corrected. The forms and the alert say so.
