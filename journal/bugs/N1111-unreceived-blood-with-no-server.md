# N1111: with no server, blood that was never received raises no hazard

**Found by** an independent tester (a model). The form warned, but the board and the summary had nothing until a server was back.

**Cause.** X2's fix raises the hazard only if the phone has the unit's whole chart. A new chart counted as whole only if it began with a receipt.

**Fix.** It also does if an unstamped record is the first to name the unit, and the phone has a card for every unit that the server had. That is the evidence on which the form warns. A stamped transfusion does not count, since a ward can get one before its receipt.

**Test.** `TestWithNoServerOnlyBloodThatWasNeverReceivedIsAHazard`.

**Cost.** A phone that has missed a receipt since the server's last list shows the hazard until that arrives. One that was shut for long enough to miss units still cannot tell, and its form says so.
