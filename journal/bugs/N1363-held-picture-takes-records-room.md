# N1363: a picture under review took the room of its author's records

**Found by** a model's test on real programs, before any release had it. **Fixed.**

**It showed** when a revoked phone handed over a picture of 16 MB and then an allergy. The picture outlived that phone and the server. The allergy did not, though it was listed.

**Cause.** One bound of 8 MiB covered all of an author's wrappers, and was chosen when no body had over 2 MiB.

**Fix.** Pictures have bounds of their own, of the same size. So a thief can take twice as much of the phones' room.

**Test.** `TestAPictureUnderReviewTakesNoRecordsRoom`.
