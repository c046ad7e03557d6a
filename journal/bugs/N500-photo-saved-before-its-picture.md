# N500. A photo read "Saved" while its picture was only on its phone and the server

**Found by** a review of the manual, which stated it as a limit (L6).

**It showed** at a site with no room left for large bodies. The line on the chart read "Saved", though losing the server and that one phone would have lost the picture.

**Cause.** A photo is two records. The line showed the state of the small one, which becomes safe without the picture.

**Fix.** While the picture is in the outbox, a photo whose own record is safe takes the picture's state. Only the app's screen changes.

**Test.** `TestAPhotoIsNotSavedUntilItsPictureIs`.

**Cost.** One look through the outbox for each of the phone's own photos on the screen.
