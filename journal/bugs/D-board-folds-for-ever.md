# D: the app folded a unit and its patient for ever, and fetched nothing

- **Found by:** `TestAPhoneThatWasClosedShowsTheServersWardOrSaysWhatItLacks`, at seed 169 of a longer run. No release had it.
- **How it showed:** The board stayed behind on 11 charts, with a live server.
- **Cause:** The fix for one unit on both wristbands of a merged patient had the patient's fold make the unit stale, as the unit's does the patient. If only one wristband's chain had
  the merge so far, they never agreed. Charts are fetched only when nothing is stale.
- **Fix:** A patient's fold folds those units itself, and makes nothing stale. That also brings the unit's alert back when the merge is undone.
- **Tests:** `TestFoldingEndsThoughOnlyOneWristbandHasItsMerge`, `TestAUnitsAlertFollowsTheMergeOfItsPatientsAndItsUndoing`.
- **Cost:** Each fold of a merged patient folds their units too.
