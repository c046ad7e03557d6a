# A term was numbered by a clock reading that had waited in the lobby

**Found by** the simulator, seed 50101927.

**It showed** as a write that was sent after another was safe, and listed before it.

**Cause.** A server whose clock is a year fast numbers its term by its phones' clocks. A phone's reading comes with its proof, and was counted as fresh when the phone was admitted, five seconds later. Later readings that differ so little change nothing.

**Fix.** The wait is added to the reading.

**Test.** The story `clock-read-before-the-lobby`.

**Cost.** None.
