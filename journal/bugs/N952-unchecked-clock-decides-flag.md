# N952. An unchecked clock decides a flag

**Found by** the judge of clinical truth, in seeds 42015313 and 42022637. A lone phone's clock jumped three hours ahead, and its vital signs outranked a colleague's later ones. The same could hide a flag.

**Cause.** Only a plainly wrong clock was doubted. A fast one is plain only if its record reaches a server before the time that it gives.

**Fix.** A set from an unchecked clock, with no prompt stamp, is tried on each side of those that its author had not seen. If the flag differs, the chart takes the higher and asks for another set.

**Tests.** `TestAnUncheckedClockHidesNoFlag`, and `an-unchecked-clock-decides-a-flag.json`.

**Cost.** The alert is needless if that clock was right.
