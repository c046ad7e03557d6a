# N903: a temperature changed the time that the form offered for the next pulse

**Found by** an independent tester (a model). The fix of N705 caused it.

**How it showed.** A pulse was due every 15 minutes, and a temperature alone said "again in 4 h". The form then offered 4 h, and saving it as offered ended the close watch.

**Cause.** The form took the later of the two intervals.

**Fix.** It takes the shorter.

**Test.** `TestTheFormOffersTheShorterOfTwoTimesToRepeat`.
