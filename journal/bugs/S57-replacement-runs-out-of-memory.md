# S57. Many bags of one donation, or many new charts, exhaust every server

**Found by** an independent tester (a model).

**How it shows.** 4,000 bags under one donation number take 2.4 GiB with nobody reading. 60,000 writes that each name 32 new charts take a replacement to 2.3 GiB. A smaller server dies at each start.

**Cause.** `foldBlood` stores the chains of the whole donation in each bag's row. Pages and jobs are bounded in bytes, but a distinct name costs far more than its bytes.

**Fix.** None yet.

**Test.** `TestABagsRowIsNoLargerInALargeDonation` shows the first, and is expected to fail. A bag takes 0.8 kB among 5, and 9 kB among 100.
