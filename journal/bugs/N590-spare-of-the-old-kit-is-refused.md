# N590. The simulator demanded a spare's records of a server that must refuse that spare

**Found by** the soak, at seed 3200019. The fault was in the simulated operator.

**It showed** with custody off and small budgets, so that only a spare had the oldest writes. A change of kit was cut short, and a blank server of the new kit led.
The judge called those writes lost.

**Cause.** A server has no dealings with one of an earlier kit, even before the change is finished, since that kit may be a thief's. The manual has the operator
start each spare once with the new kit. The simulated operator never did.

**Fix.** It does, once a healed site has waited 30 s. The judge is unchanged: the spare's records must still reach the history, and they do.
Leaving such a spare's disk out of the judge's claim would have passed too, and shown nothing.

**Test.** The story `spare-of-the-old-kit-has-the-only-copy`.
