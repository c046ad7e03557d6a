# B2: an occupied bed draws no warning, or stays free

**Found by** a model using the app. **Fixed.**

The check read only this phone's board, and a bed's name was compared nearly as typed. It now folds the patients of the ward that is named. One rule takes "bed 2" and "B2" to the table's bed, for the check, the board and the free list, and the form stores the table's name.

**Test:** `TestABedIsCheckedInAnyWardHoweverItIsWritten` and `TestEveryWayOfWritingABedNamesIt`.
