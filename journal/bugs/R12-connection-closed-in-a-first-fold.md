# R12. A connection closed during a first fold of 67 million events

**Found by** a review of the project's own records. One of two runs of `bench/reads.py restart` had ended so, with no log kept. **It did not happen again, and its cause is not known.**

A site of that size was grown again, and folded twice on a loaded machine.

| Run | Result | Peak memory |
| --- | --- | --- |
| `bench/long_history.py`, on six cores, with the log kept | It ended well. The log has no panic. | 526 MiB when the pages had been decoded; not read later |
| The command that had failed, on two cores, with another build | Every read was answered. The whole board came after 504 s, the blood after 172 more, and the report after another 350. | 510 MiB |

So a first fold does not exhaust 1 GiB, though it takes more than the 411 MiB that were measured before.

| Guess | Why not |
| --- | --- |
| A timeout of the HTTP server | It has none for writing an answer. A read that takes a minute gets status 503, and the script asks again. The board's 504 s went through that path. |
| An idle connection was closed | The script opens one for each request |

What remains is a panic in a fold, which would now mark one chart and be logged (A8), or a kill from outside on a shared machine. Neither can be told from the record. There is no test, as there is no known trigger.

**Read again for 0.9.0,** and still no trigger was found. The run was not repeated.

- The minute that a caller has to send a request does not run on while it is answered. `TestARequestThatHasArrivedOutlastsTheTimeToSendIt` shows that in simulated time.
- A board or a report breaks its connection only if its rows cannot be read a second time, or its token is revoked. Neither goes by the minute's limit.
- A server that stands still for 30 s between taking a connection and reading its request closes it. A starved machine could do that to any read.
