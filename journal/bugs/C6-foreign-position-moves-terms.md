# C6: another site's `Lifeboat-After` moved the terms weeks ahead

- **Found by:** two independent testers (models).
- **How it showed:** A write with a position of an older site got 201. Terms then no longer followed the clock, and a replacement listed its writes before earlier safe ones.
- **Cause:** A caller's term was believed as a phone's is, up to two years ahead of the clock.
- **Fix:** A caller moves terms only as far as the clock has come. Up to a minute beyond that it waits, or gets 503; further on it gets 400. Where terms are ahead of the clock already, 64 above the highest are allowed.
- **Test:** `TestAnotherSitesPositionMovesNoTerm` and `TestACallerIsStampedAfterThePositionThatItNames`, which used to demand that a lead of 20 minutes be taken.
- **Why not a small lead:** Any lead leaves a replacement to guess for that long. Waiting leaves none.
- **Cost:** While two servers lead with clocks over a minute apart, the slower refuses the other's positions until it hears of that term.
