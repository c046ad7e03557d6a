# B14. After a server's revocation, `unsafe` and `except` never cleared

**Found by** two independent testers (models).

**It showed** as `unsafe` 10 with every write safe, and as "4 entries that a revoked server stamped" after all four were accepted.

**Cause.** Two. The server awaited copies at each position that a phone declared, and went on doing so once the write had been stamped again elsewhere. And the exception counted every void position that a phone had in any form, while nothing ever releases void shares. Both also kept such a phone from retiring.

**Fix.** When a phone has handed over all that it declared, positions that the server knows nothing of are no longer awaited. A void position whose event is safe in the history goes on the roster as salvaged, so that a later server need not decode its shares to know that.

**A wrong guess.** I first left only void positions out of `unsafe`. The simulator's new demand that it is 0 at rest failed 5 of 3,000 schedules, where a valid position's only run had a revoked server's seal. My second try forgot the position while a clone still awaited it, and that clone's write never became safe (seed 20490).

**Test.** `afterreview_test.go` in `core/server`, the stories `first-stamp-left-behind.txt` and `clone-awaits-the-first-stamp.txt`, and `sim/leftover.go` on every schedule.

**Cost.** A new kind of roster record. Phones still keep void shares, within their budgets, until they retire.
