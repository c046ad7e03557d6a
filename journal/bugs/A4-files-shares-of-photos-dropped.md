# A4. A replacement threw away the photo shares that files brought

**Found by** an independent tester (a model).

**It showed** as 1 photo of 11 coming back from three handover files.

**Cause.** Once one photo was stored, all the page's photo symbols were dropped, unless a connected phone had reported others. A file is no report.

**Fix.** A block's symbols go only when a stored run has all that it would decode to. A file's shares also show which positions are photos.

**Test.** `TestFilesBringBackEveryPhotoInTheirShares`.

**Cost.** None measured.
