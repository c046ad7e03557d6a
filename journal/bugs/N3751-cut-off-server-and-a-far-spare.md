# N3751: a cut-off server could stamp below its far spare

**Found by** an independent tester (a model), by reading. A server that has lost its spare and its phones opens a new term for each outside write, until the spare must have taken over. It took that to be 12 s, but a far spare waits four round trips longer. A later write could then be listed before the spare's.

**Fix.** The spare counts a round trip as 5 s at most, and the server allows 35 s.

**Test.** `TestACutOffServerStampsAboveAFarSpareThatWasSlowToTakeOver`.

**Cost.** Such a server opens terms for 23 s longer, at most four a second, and only while outside writes come.
