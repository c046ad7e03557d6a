# G7. A stick that was swapped in a quiet minute was never used

**Found by** an independent tester (a model), on Debian 12 under QEMU with the shipped unit and udev rule.

**It showed** as `current`, with `as_of` moving on, while no stick was in. The next stick was never mounted.

**Cause.** Linux answers for a pulled disk from memory while a file on it is open, so the keeper's look at its lock file went on succeeding. The same open file made systemd's unmount fail. The rule tried only once to mount the next stick, and found the place taken.

**Fix.** The keeper also asks whether the kernel still lists the disk (`/sys/dev/block`), and does not open a folder on one that is gone. The rule unmounts lazily, and a stick waits its turn for as long as it is plugged in, so the next may go in first.

**Not chosen.** Writing to the stick every few seconds, to see whether it answers. That wears cheap flash.

**Tests.** `TestAPulledStickIsAbsentThoughItsFilesStillShow`, `TestADiskIsGoneOnceTheKernelListsOnlyOthers`, and a swap in `scripts/boot-trial`, which is run by hand.

**Cost.** A site must copy the new rule to `/etc/udev/rules.d/`.
