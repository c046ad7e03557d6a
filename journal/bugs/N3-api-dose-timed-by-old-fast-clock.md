# N3. One start on a fast clock mistimed API doses on later servers

**Found by** an independent tester (a model).

**It showed** with every clock sound again. A dose was timed 24 h ahead, and the next fell due in 32 h and not in 8.

**Cause.** Stamps have a floor, which the fast start's opening had set. An outside write took its time from that floor. The floor is given up only when a write's own time agrees with the clock, which this one's then never did. Each new opening carried the floor on.

**Fix.** Where two clocks agree, an outside write and a term's opening take their time (`Clock.Believed`).

**Test.** `TestAnOutsideWriteIsNotTimedByAnEarlierStartOnAFastClock`.

**Cost.** None. Records that were already mistimed stay so.

**Left.** A server that has heard no phone since its start cannot tell whether its clock or the floor is wrong, and goes by the later.
