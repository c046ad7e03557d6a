# N974: a clone's new write was listed before its twin's earlier one

**Found by** the simulator, at seed 41023333. It came from M14's fix. **Fixed in part.**

**Cause.** Every phone's clock went back an hour, and the site's time followed. The clone's write then had an earlier time than its twin's, as a restored phone's lost write has.

**Fix.** A server goes by no clock if its own stamps have gone back since the other write was stamped. The story failed on 10 seeds of 20 before, and on 7 of 80 after.

**Left.** Where no stamp shows the step, a clone with a slow clock and a restored phone leave the same records. Nothing is lost.

**Tests.** The story `clone-writes-after-the-clocks-go-back`.

## Seed 41038188

This is the same bug. Every phone's clock was a year fast, and a clone's had been put right. The phone wrote, the clone wrote ten seconds later, and holders brought the clone's write. By its time it was a year older, so it was listed first.

**Tried.** The server believed no clock that was over a day ahead of its own, unless both were. That mended the seed. But its shortest story still failed on 100 seeds of 100.
It would also list a restored phone's lost writes last if its clock had jumped ahead, and a restore is commoner than a clone. It was not kept.

The story is `clone-whose-twins-clock-is-fast`.

## Seed 70006364

This is taken for the same bug. A backup is restored to a second phone while the first is still in use. One twin writes, and the other's clock goes back an hour before it writes too.
The shortest story fails on 27 seeds of 100, both now and at dadb352d. Without the step of the clock it fails on 0 of 50.

## A limit, and no longer a bug

Take a write X dated 10:00 that is stamped after its phone's Y of 11:00, on another branch. Either a restore lost X, or a clone wrote it at 11:30 with a slow clock. The entries are the same, so any rule is wrong in one.
The server marks the phone as copied, so its boots are not taken to have seen each other, and the chart disputes the two. `TestAClonesWriteThatItsSlowClockListsFirstRaisesAnAlert` holds that.

The simulator now excuses exactly this: another disk of the phone truly wrote first, has the earlier stamp, and yet the later time (`check/clones.go`). Its two stories are ordinary ones, and are held to every other promise.
[Ordering branches when they are read](../branches-ordered-when-read.md) made the case commoner for a clone that sends its own writes.
