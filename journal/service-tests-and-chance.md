# Chance failures in the services' tests

Before 0.9.0, six runs of CI in a row failed on one or two tests each, and four of those were in `service/api`.
This follows [the earlier searches](go-tests-and-chance.md).

## How we searched

A build that was not kept paused at random around jobs, syncs, turns of the server's loop, reads and writes of links, dials, phones' commits and the tests' own steps.
Each test ran in its own process, about 17,000 times in all, on a machine of 32 cores at a load of 100 to 350.

- **Fixed mixes found nothing new.** Fourteen passes with one mix each, among them stops of the whole process for up to 3.6 s, had no failure.
- **A new mix for each process** did better: one to three places, with pauses from 30 ms to 2.8 s. So did making one link or phone slow for its whole life.
- **Late dials alone** found the most likely failure. Small pauses everywhere keep the phones in step, and hide it.
- A process for each test hides what tests share, so we also ran the whole package under the race detector, and logged every wait for room.

## What was wrong

| Test | Cause | Change |
| --- | --- | --- |
| `TestHeldRecordsCanBeAcceptedInBatchesAsTheyAreListed` | The product. An event that is accepted at its own position reaches the ledger only when a job has decoded its page. Until then it was still listed, could be rejected, and could be accepted again. The act also answered 204, since an event with no stamp in the ledger had none that was unsafe. Pausing every job gave CI's very message. | The queue knows such events, and the act is pending until they can be read. Imports and phones' files already waited for the decoding. |
| The two tests of old bodies that are still being decoded | They needed the phones to come together. An early phone brought old pages before the last stamp, so the server took them for recent and decoded them at once. Or it brought them all before the term opened, so no directory was fetched. With half the dials up to 1.5 s late, 15 runs of 46 failed. | The last stamp is in the first page that is fetched, and the test with a directory rebuilds from one phone. Then none of 143 failed. |
| `TestALostPhonesWriteThatAnEdgeNamesIsAGapUntilItIsWrittenOff` | It never looked at the answer to a write-off, and stopped the server at once. A server with a late phone rightly answers 202. It failed once, and we did not see which answer it had. | Every such act goes through one helper, which fails on a refusal and waits until the act is safe. |
| `TestAListThatARevokedTokenBringsIsFlagged` | It sent a list while the server was still reading its own disk. | It waits for `whole`. |
| Found by reading: numbers | A wanted field had only to be part of the value, so a wait for 0 unsafe entries ended at 10 or 400. | Numbers must be equal. |
| Found by measuring: exports | All the tests' servers share one process's room for three exports. Some waited 0.4 s of the 2 s after which they are refused. | Exports and searches take turns in the helper. The longest wait was then 19 ms. |

We could have decoded an accepted page on the server's thread. But one acceptance can touch hundreds of pages, and a job may already have any of them.

## Time

- A third of the API tests' processor time went on parsing the table of drugs. One table was remembered, and the sites with and without their own took turns to push it out. The built-in one is now kept apart.
- The export's test of 1,200 histories folded a summary for every line, which was half of its time. It now folds one for each wristband.

Under the race detector, the API's tests then took 200 s, and that test 201 s where it had taken 526 s. These are single runs at different loads.

## What is left

- About a dozen requests expect 204, and an act rightly answers 202 after 3 s. One failed so when reads were paused for up to 2.8 s. Under the race detector with pauses, the slowest act took 0.8 s.
- The test of old bodies with a directory fails if its one link delays every message by some hundreds of milliseconds: 7 runs of 56 in the random mixes. We think that decoding then keeps up with the pages, but did not trace it. Occasional pauses never did that.
- The app's tests run on a fake clock, so they had only repeats: seven of each light one and six of each heavy one. None failed, and the tests of how rare doubt is gave the same counts each time.
- Tests that ask for today's report can fail if they run over midnight.
