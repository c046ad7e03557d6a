# Cutting the server into parts

## The problem

The server was one struct of 132 fields, embedded ones counted, and 430 methods, in 83 files and 10,271 lines. Its embedded structs
grouped fields and had no methods, so any file could touch any field, and most did. A phone's record had 67 fields and a
connection's 44. Nothing could be tested without a whole server, and reading its state could sign and store a run.

## How we knew that nothing changed

The simulator already summed the bytes and the time of every delivered message. `soak -traces` prints that sum for each
seed, and `scripts/same-traces` compares two commits; 100 seeds take about 25 s. Each step was compared with its parent.

It caught one real mistake. Moving the roll call by rewriting three functions dropped a few lines that had been added to
them minutes before. The server's own tests all passed, and 53 of 100 traces differed.

Equal traces are a harder rule than they sound. `working()` runs a survey when one is due, so even *when* it is asked
shows in the messages. That is why `NoteBacklog` takes a function and not a flag, and why copies are two calls,
`CopiesDue` and `SpreadCopies`.

## How a part sees phones and connections

| Option | Verdict |
| --- | --- |
| Each part has its own list of phones, and is told of every change | No. Most parts need the same dozen facts, and each copy of "is it fenced?" is a chance to disagree. |
| One shared record with every part's fields | No. It is the old struct under a new name. |
| A read-only interface over the server's record | No. It would have a method for each of those facts, and the counts of copies call them for thousands of phones. |
| Shared facts in `clients`, and a private record in each part | Chosen. |

The private records are `clients.Notes`. They began as a map in each part. That needs a rule for who deletes a closed
session's entry, and a late job could put one back. They are now a short list on the client or session, which goes when it does.
This was decided by reasoning; the map was never timed.

The cost of the choice: the shared facts are exported fields, so only review keeps a part from writing another's.

## The cuts

| Package | Decides | Why here |
| --- | --- | --- |
| `terms` | when to open and close a term, and its number | It returns "must close", and the server does the closing, which touches every part. |
| `rollcall` | when the wait for phones ends; the evidence for whole | Apart from `terms`, since it reads the history and `terms` need not. |
| `admission` | handshake, slips, witnesses, founding, clones | Five small types, which share almost no state. |
| `acts` | an operator's request as a change to the roster | A change is a value, so these became nearly pure. |
| `outboxes` | whose backlog is asked for next | It is scheduling of the air, and has nothing in common with stamping. |
| `sequencer` | unpacking, stamping, idempotency keys | It returns what it refused and what fills a hole; it sends nothing. |
| `replication` | naming, copies, receipts, lost copies | See below. |
| `delivery` | lanes, and sealing what goes in them | Several parts send through it. |
| `hush` | when idle phones ping less | |
| `sitetime.Clock` | the site's time | Every part reads it. |

Receipts were first planned as part of the sequencer. But a receipt may go only with the index of what is unnamed, and it
names entries as it goes, so that cut would have put one invariant in two packages, joined by six methods. They are in `replication`.

`delivery` calls back through three methods, and does not return its sends as values. A failed message ends its connection
at once, which frees room for the next message of the same round; deferring that would have changed the traces.

The uploads' switch (`upload.go`, `air.go`) stays in the server. It routes each answer to the part that asked, which is the server's job.

## Getters

Reading the standing used to commit what had been stamped, so that the figures added up. The commit is now the caller's:
the host's `peek` and the handlers of chart requests call `Commit` first. The traces are the same.

Getters still do two things that are not pure, though neither signs or stores: they run a survey that is due, and they note that the roll call is over.

## The history, and what works on it

| Package | Decides | Why here |
| --- | --- | --- |
| `history` | which positions count as the site's | Nearly every part reads the roster, the runs, the ledger and the extent together. It only answers questions, and sends nothing. |
| `compaction` | when small runs become a page | Five other files used to append to its list. |
| `repair` | how a damaged run is mended | It returns `Needs`, so the server alone reloads. |
| `recovery` | what of an answer is believed; decoding; filling holes | The planner's library was the server under another name. It is now the fetcher, with three hints. |
| `review` | what becomes of revoked phones' and servers' writing | Apart from `recovery`, since it runs only after a theft. |
| `keeping` | who counts; large bodies; plans and samples | Three types in one package, since all three change one phone's account of bytes. |
| `syncs` | whose turn it is, and what a phone gets to read | It releases nothing: what a phone must keep is `keeping`'s. |
| `charts`, `lists` | a chart's own standing; the list of charts in use | |
| `report`, `exposure` | nothing | Functions of values. Exposure takes its facts once, where it used to look each phone up again for every ward. |

Jobs return a value, and one switch in `server/jobs.go` hands it to its part. The other option was a typed callback beside each
job. It is checked by the compiler, but it is the old closure again, and no one place lists what can come back.

The syncer calls its host through two methods. Returning each sync's last message as a value was the first plan, and was
dropped unbuilt: the lanes serve sessions in the order that they began to wait, so a later `Synced` could reorder them.

One step is not quite the same as its parent. Listing the events under review used to delete a damaged record there and
then; the next `Drain` now does.

### What the traces do not show

A build with coverage showed how much of each part the 100 seeds run:

| 95% or more | 90 to 92% | 62 to 79% | 2% |
| --- | --- | --- | --- |
| `history`, `compaction`, `keeping`, `syncs`, `exposure` | `recovery`, `repair` | `charts`, `review`, `report` | `lists` |

No simulated phone asks for the list of charts. In those seeds none had a long chart, and none had symbols of an excluded page.
For those, equal traces say nothing, and the evidence is the server's and the app's tests, which pass unchanged.

Reports are not messages, so the traces miss them too. For the two steps that rewrote them, scratch builds hashed the JSON of
the reports at every sixteenth `Drain`. Exposure agreed over 9,446 samples of 100 seeds, and with the status added, over 5,614 of 60.

### Speed

Ridgeback, seed 8821, on one prepared site. 2df5ae1 is from before the cut. 7b5beb8 has all of it but `guidance`, and also the
checkpoints and other features of the same hour, so this does not isolate the cut. They ran in turn, on 32 shared cores at a load of 60 to 360.

| Build | Settled, s | Charts in use, s | Server's CPU, s | Peak, MiB |
| --- | --- | --- | --- | --- |
| 2df5ae1 | 20.3, 20.0, 20.3 | 8.3, 7.4, 8.2 | 14.5, 17.3, 18.0 | 279, 250, 275 |
| 7b5beb8 | 19.0, 23.0, 19.9 | 6.7, 8.6, 7.5 | 16.5, 17.1, 17.8 | 239, 243, 251 |

No difference shows through that noise, which could hide one of 10%.

## Counts

Fields are counted with those of embedded structs. The server gained checkpoints, handovers and rehearsals meanwhile, and they are in the second column.

| | Before | After |
| --- | --- | --- |
| Fields of `Server` | 132 | 27 |
| Its methods | 430 | 234 |
| Lines of package `server`, without tests | 10,271 in 83 files | 3,549 in 44 |
| Fields of a phone's record | 67 | 30 |

The 27 flatters: seven of them are groups of parts, which `parts.go` lists. Most of the methods that are left hand an input to a part, or a result to the next.

## The whole cut, on Wi-Fi

`ridgeback-wifi`, seed 8821, on one prepared site, run in turn. 9a6cd8d is from before the cut. 7a0a927 has all of it, and the other features of that hour.

| Machine | Build | Settled, s | Charts in use, s | Server's CPU, s |
| --- | --- | --- | --- | --- |
| 12 cores of 32, load 7 to 22 | 9a6cd8d | 25.5, 25.4, 25.4 | 11.4, 11.1, 10.9 | 21.7, 20.0, 20.1 |
| | 7a0a927 | 24.8, 24.5, 25.0 | 10.5, 10.1, 10.6 | 21.0, 19.6, 20.3 |
| all 32, load 15 to 200 | 9a6cd8d | 81.3, 24.7, 25.1 | 83.2, 10.3, 11.2 | 26.0, 15.6, 18.8 |
| | 7a0a927 | 25.1, 25.2, 24.7 | 10.3, 10.8, 10.2 | 17.6, 20.8, 20.8 |

It is no slower. The cut sends the same messages, so the half second that was gained is not its doing. The run of 81 s was at a load of over 180, and was not looked into.

`BenchmarkCountCopies` is slower: at best 897 ns against 647, in six runs each at a load near 80. Finding a phone's notes is the likely cost.
