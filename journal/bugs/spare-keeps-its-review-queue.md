# A leader that became the spare kept what it held for review

**Found by** an independent tester (a model), from reading.

**It showed**, in a test, as a new leader that listed a revoked phone's writes as lacking, while its own spare had them all. With that phone gone they could never be accepted.

**Cause.** Held events are records of the server's store, and a spare serves only runs.

**Fix.** A leader that lacks events which the roster names for review asks each mirror for its outbox, once on each connection. A mirror answers with what it holds for review.

**Test.** `TestALeaderThatBecomesTheSpareHandsOverWhatItHeldForReview`.

**Cost.** None. Nothing goes the other way: a spare is not given the leader's held events.
