# K61. Some guards had never been seen to fail

**Found in** the project's own records. **Fixed**, but that no test has the size of the starved rebuild.

**Cause.** The guard for a browser's failed reads tested the store alone, which was sound in 0.3.0 too. The engine above it deleted what it could not read.

**Fix.** `web/test/reads.test.js` has the app hold the last copy of three notes, and fails its reads in the worker while a blank server asks for them.
With 0.3.0 none comes back, and today all do.

**The others** do not compile on 0.3.0. So each safeguard was taken out of today's code, and its test failed.

| Fault | Taken out | Test |
| --- | --- | --- |
| Many large writes at once | Their claim on the lane's room | `TestALargeWriteWithNoRoomIsRefusedWhole` |
| Full phones stall a rebuild | The wait for keepers that are behind; and then its limit | `TestOutboxesWaitForKeepersThatAreBehindUntilTheyStopNaming`, both times |
| The fleet's starved rebuild | The bound on the index that receipts carry | `TestLongIndexesGoWithOneReceiptAtATime`, `TestLongReceiptsDoNotPileUpOnAFullChannel` |

**What is left.** The last row guards a likely cause. The starvation itself took 2,000 phones, and [which change ended it](../fleet.md#one-very-large-site) is not known.
