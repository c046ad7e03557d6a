# N250. A gap that only a revoked server had recorded was forgotten

**Found by** a review.

**It showed**, in a test, as a bare `whole`. A replacement had found the end of a term lost, and was itself lost and revoked before the revoking server had its record of that.

**Cause.** A void `Reached` record was dropped, since it is no operator's act.

**Fix.** It is held like one. `except` and `review acts` name it until the server knows of those positions by itself, or an operator dismisses it.
It makes no gap, or a thief could make any number.

**Also tried.** Void vouchings and forgeries are dropped too, and that is right: a thief could use them to have true pages excluded. A sound server vouches again, and finds the forgery again
(`TestAPageIsVouchedForAgainIfItsVouchingIsVoid`, `TestAForgeryIsFoundAgainIfTheRecordOfItIsVoid`; both passed with no change).

**Test.** `TestAGapThatOnlyARevokedServerKnewOfIsNamed`.

**Cost.** None.
