# N239. After a forgotten discharge, a second return from paper is ignored

**Found by** an independent tester (a model). **Open.** No fix has been tried.

**It shows** when a discharge is typed late with no When, and two later stays are then typed from paper. The patient is on no board. An API move after one such return is ignored too.

**Cause.** `holdBackReturn` forgets a stay's admissions at the backdated discharge, before it comes to the forgotten one. `holdBackSequel` moves only what was written knowing the discharge, and an outside write never is.

**Test.** `TestTwoReturnsFromPaperFollowAForgottenDischarge`, which is expected to fail.
