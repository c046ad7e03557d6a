# N4155. After a write on a very long chart, the next board folds all of it again

**Found by** an independent tester (a model), as a lead, and then repeated on real processes.

**How it shows.** A site has 1.2 million records, with 300,000 on one patient, and 60 writes a second of which half go to three such charts. Each `board` takes 3.5 to 6.8 s on two cores. On a busier machine, a caller that gave up after 10 s never got one. With no writes, the first board after a rebuild took 5 s.

**Cause.** A board is exact as of the request, so it waits for each changed chart to be folded, and a fold starts from the chart's first record. An app likewise folds a chart again after each write on it.

**Fix.** None, and none was built. A fold cannot go on from its last result, since one late record can change the meaning of all that follow. To answer with the row as it was would be quick, but could show a given dose as due.

**Test.** `TestABoardCostsTheSameAfterAWriteOnAnyChart` is expected to fail.
