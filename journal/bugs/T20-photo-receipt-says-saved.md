# A photo's receipt said Saved before its picture was

**Found by.** An independent tester (a model).

**How it showed.** The other phones had no room for pictures. The receipt said Saved, and the chart said Sending.

**Cause.** Only the chart allowed for the picture.

**Fix.** Both go through `labels.withPicture`, which also covers "On three phones" and a picture that is lost.

**Test.** `TestAPhotoIsNotSavedUntilItsPictureIs`.

**Cost.** None known.
