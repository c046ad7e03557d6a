# N239. After a forgotten discharge, a second return from paper was ignored

**Found by** an independent tester (a model).

**It showed** when a discharge was typed late with no When, and two later stays were then typed from paper. The patient was on no board. An API move after one such return was ignored too.
A comparison of drawn charts showed the same where the forgotten discharge was written twice.

**Cause.** The fold went forward by time of care, and forgot a stay's admissions at any discharge, though that was typed after the forgotten one. It held back only what was written knowing the discharge, and an outside write never is.

**Fix.** A discharge with no time ends the stay as its author saw it. The search for a return starts there, and passes over what was typed later. Outside records follow a return that is held back.
An admission and a discharge from paper that begin within six hours of the stay are its own paperwork, and add no stay.

**Tests.** `TestTwoReturnsFromPaperFollowAForgottenDischarge`, and those of `clinic/forgotten_test.go`.

**Cost.** Stored charts of this kind gain a stay, and some are back on a board.
