# N386. A server forgot a second device that it had heard

**Found by** the simulator, seed 84004877.

**It showed** as `caught-up` without a write that a copy of a phone held, and with that copy named nowhere. The server had admitted it half a second before.

**Cause.** The copy's line on the roster had been made by another server. When this one learnt that the other was revoked, the line was void, and the roll call no longer had the device.

**Fix.** A server that has admitted a device on such a line puts it on the roster again, in its own term.

**Not done.** Keeping every void line. A stolen key could then make the site wait for devices that do not exist.

**Test.** The story `copy-whose-line-turns-void.txt`.

**Cost.** The copy gets a new line, and is waited for until it comes or is written off.

**What it left.** The server remembered the device only in memory. That is N440.
