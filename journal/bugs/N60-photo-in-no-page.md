# N60. A photo that no page names ended "any k phones", and held its chart back

**Found by** an independent tester (a model).

**It showed** as `phones_needed` 0 for good, after a rebuild in which a photo came seconds after its page was sealed, or after 130 photos in a row. A later rebuild that lacked the photo answered 503 for its chart.

**Cause.** Such a photo lies between two parts of its page. Phones that came later had no index of it, and the promise took it for a record that they lacked.

**Fix.** Each phone is sent the index of a large body that is in no part. The promise then leaves that body out, as it does those in pages.

**Test.** `TestAPhotoThatIsInNoPageIsStillNamed`.

**What failed.** The first version sealed a fresh index. The photo was then named, but only its own seal says that it is large, so the chart was still held back. To seal the page again would not cover 130 in a row, and would have its shares sent anew.

**Cost.** About 400 bytes on every phone for each such photo, which say whose it is. The server reads the photo once for each phone.
