# B4. A spare refused good tokens, and honoured revoked ones

**Found by** an independent tester (a model).

**It showed** as 401 from a new spare for a token that three phones held, and as 200 from a former leader for one revoked 15 s before.

**Cause.** Only a leader could be asked for the roster. The API dropped that error and went by the files in `tokens/`, so a spare had a second authority, which nothing kept up to date.

**Fix.** `Host.WithRoster` gives the roster in every role, and the API always asks it. A file counts only where the roster says nothing of its hash. A server that cannot be asked answers 503.

**Test.** `TestASpareGoesByTheRostersTokens`.

**Cost.** A standby has no roster, so it answers a bearer token with 503 where it gave 401. A browser is still asked for the kit.
