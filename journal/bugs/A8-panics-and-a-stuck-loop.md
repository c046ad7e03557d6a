# A8. Nothing contained a panic or a stuck loop

**Found by** a review, by reading. **Fixed.** No record is known that makes a fold panic, so the tests plant one.

**Panics.** Folds run on goroutines that nobody recovers, so one bad record would have ended the server after every restart, and its replacement too.

- The summaries mark that chart. It has a row with an `unfolded` alert at the top of every ward's board, and reports and searches have an exception that counts it.
- The list of charts in use takes it to be in use, and leaves nothing out of it.
- The app's board treats it as a chart that cannot be read. A screen or a search that folds it fails with an error.
- An export goes on. It has that chart's records as they were written, each marked, and a patient with only a wristband for them to refer to.

Recovering around all of the server's jobs was rejected: a part whose job never finishes would stall in silence, which is worse than a restart.

**A stuck loop.** A wait for the loop took no deadline, and `/healthz` looked only at syncs.

- A caller gives up a second after its deadline, and its work is then never done. The second keeps what an ended request used to get, such as its entry in the access log. Callers with no deadline give up once a turn has taken 15 s.
- After 5 s in one turn, `/healthz` gives 503, and other servers are told that this one's disk has failed. A spare watches its own engine likewise.
- The access log's reads are jobs. Invitations, boots, keys and held events come from the store's copy in memory (N712).

To find the loop's reads, a patched store logged its callers through all the tests of the API and of whole processes. The review had named two of about a dozen.

**Tests.** `TestAChartWhoseFoldPanicsIsMarkedAndHarmsNoOther`, `TestAChartThatCannotBeJudgedIsInUseAndIsKeptWhole`, `TestACallThatPanicsFailsAndLeavesTheAppRunning` and `TestAStuckServerSaysSoAndHoldsNobodyPastTheirDeadline`.

**Reads in the middle of a decision.** The loop still reads the disk to join a fetched run with its stored parts, to look up an old event's stamps, to read imported entries' notes, to reload, and for held events beyond 32 MiB.

| Option | Outcome |
| --- | --- |
| Make each a job | Each caller would have to stop halfway and come back, and the next new read would be missed. |
| A deadline on every read | A slow card would then fail the reads of jobs that nobody waits for, and the server would decode those pages again, which makes it slower still. |
| Fail at once a read of a file that has hung before | A page's file is made again under the same name, so it would fail for ever. |
| Give a read up once both it and the loop's turn have taken 3 s | **Kept.** It is one place, and does nothing unless the server is stuck. The server already goes on from a failed read. |

A disk on which every read hangs still holds a turn for over 5 s, so that server says that it is stuck. Deleting a cache file has no deadline: that hangs only with its whole file system, and then no stamp could be synced.

**Cost.** One goroutine for each read.

**Their tests.** `TestAReadThatHangsInTheLoopIsGivenUpAndNothingIsStampedTwice`, `TestASlowReadThatHoldsNobodyUpIsWaitedFor` and `TestAChartWhoseFoldPanicsCostsAnExportOnlyItsOwnCertainty`.
