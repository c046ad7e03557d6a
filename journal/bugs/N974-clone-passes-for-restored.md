# N974: a clone's new write was listed before its twin's earlier one

**Found by** the simulator, at seed 41023333. It came from M14's fix. **Fixed in part.**

**Cause.** Every phone's clock went back an hour, and the site's time followed. The clone's write then had an earlier time than its twin's, as a restored phone's lost write has.

**Fix.** A server goes by no clock if its own stamps have gone back since the other write was stamped. The story failed on 10 seeds of 20 before, and on 7 of 80 after.

**Left.** Where no stamp shows the step, a clone with a slow clock and a restored phone leave the same records. Nothing is lost.

**Tests.** The story `clone-writes-after-the-clocks-go-back`. `TestStoriesOfKnownBugs` has the rest, expected to fail.
