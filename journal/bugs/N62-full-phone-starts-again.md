# N62. A phone with a full disk began its outbox again at each cut

**Found by** an independent tester (a model).

**It showed** as 20 of 41 writes that never came, over a link that was cut every 3 MB. A revoked phone did the same.

**Cause.** Such phones get no receipts, and a new connection puts every write without one back in line.

**Fix.** A request for a batch shows that the server has taken the one before. The phone goes on from there while the server's term is the same.

**Test.** `TestAPhoneThatGetsNoReceiptsGoesOnWhereItWasCut`.

**Cost.** None. After a restart of either end it begins again.
