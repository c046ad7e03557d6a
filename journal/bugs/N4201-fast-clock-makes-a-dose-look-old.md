# N4201: a fast clock made a colleague's dose look hours old

**Found by** a review of [N941](N941-slow-clock-hides-last-dose.md) (L19), and confirmed by test.

**How it showed.** In an outage, a phone's clock went 5 hours ahead. A four-hourly dose of a minute before was plainly due on its board, and its form was silent.

**Cause.** Only a server compared clocks, and an old date contradicts nothing.

**Fix.** A hub's tables already carry its time. A phone whose clock has jumped, or has not been checked since it started, compares itself with its peers. If it is over 10 minutes ahead, it says so, and doubts each dose that only the lead makes due. A server's dispute counts likewise. A clock that has run evenly since a server checked it is not doubted, so one slow hub does not put a whole ward in doubt.

**Test.** `TestAFastClockDoesNotMakeAColleaguesDoseLookOld`.

**Cost.** Nothing more is sent. With neither server nor hub there is no other clock, and every dose is in doubt anyway. A phone that is as fast as its hub cannot tell.
