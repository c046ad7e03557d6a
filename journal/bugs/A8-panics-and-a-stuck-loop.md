# A8. Nothing contained a panic or a stuck loop

**Found by** a review, by reading. **Fixed, but for the reads listed last.** No record is known that makes a fold panic, so the tests plant one.

**Panics.** Folds run on goroutines that nobody recovers, so one bad record would have ended the server after every restart, and its replacement too.

- The summaries mark that chart. It has a row with an `unfolded` alert at the top of every ward's board, and reports and searches have an exception that counts it.
- The list of charts in use takes it to be in use, and leaves nothing out of it.
- The app's board treats it as a chart that cannot be read. A screen, a search or an export that folds it fails with an error.

Recovering around all of the server's jobs was rejected: a part whose job never finishes would stall in silence, which is worse than a restart.

**A stuck loop.** A wait for the loop took no deadline, and `/healthz` looked only at syncs.

- A caller gives up a second after its deadline, and its work is then never done. The second keeps what an ended request used to get, such as its entry in the access log. Callers with no deadline give up once a turn has taken 15 s.
- After 5 s in one turn, `/healthz` gives 503, and other servers are told that this one's disk has failed. A spare watches its own engine likewise.
- The access log's reads are jobs. Invitations, boots, keys and held events come from the store's copy in memory (N712).

To find the loop's reads, a patched store logged its callers through all the tests of the API and of whole processes. The review had named two of about a dozen.

**Tests.** `TestAChartWhoseFoldPanicsIsMarkedAndHarmsNoOther`, `TestAChartThatCannotBeJudgedIsInUseAndIsKeptWhole`, `TestACallThatPanicsFailsAndLeavesTheAppRunning` and `TestAStuckServerSaysSoAndHoldsNobodyPastTheirDeadline`.

**Left.** The loop still reads the disk to join a fetched run with its stored parts, to look up an old event's stamps, to read imported entries' notes, to reload, and for held events beyond 32 MiB. It also deletes replaced cache files.
Each needs its answer in the middle of a decision. If one hangs, the server is stuck, and now says so. FHIR and patient exports fail as a whole on a chart that panics; the plain export folds nothing.
