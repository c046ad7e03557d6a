# A rebuild that lacked photos left a page in fragments too small to code

**Found by** an independent tester (a model).

**It showed** as records that stayed readable on every phone, and never had shares.

**Cause.** Each stretch between two missing photos was sealed as a page. When the photos came, every position was in a page or held apart, so nothing was sealed again.

**Fix.** A stretch is sealed again if two of its parts have such a gap between them, and one is too small to be coded.

**Test.** `TestAPageThatLackedItsPhotosIsCodedOnceTheyCome`.

**Cost.** Shares of the larger fragments are sent again, under the new seal.
