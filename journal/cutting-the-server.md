# Cutting the server into parts

## The problem

The server was one struct of 132 fields, embedded ones counted, and 430 methods, in 83 files and 10,271 lines. Its embedded structs
grouped fields and had no methods, so any file could touch any field, and most did. A phone's record had 67 fields and a
connection's 44. Nothing could be tested without a whole server, and reading its state could sign and store a run.

## How we knew that nothing changed

The simulator already summed the bytes and the time of every delivered message. `soak -traces` prints that sum for each
seed, and `scripts/same-traces` compares two commits; 100 seeds take about 25 s. Each step was compared with its parent.

It caught one real mistake. Moving the roll call by rewriting three functions dropped four lines that had been added to
them minutes before. The server's own tests all passed, and 53 of 100 traces differed.

Equal traces are a harder rule than they sound. `working()` runs a survey when one is due, so even *when* it is asked
shows in the messages. That is why `NoteBacklog` takes a function and not a flag, and why copies are two calls,
`CopiesDue` and `SpreadCopies`.

## How a part sees phones and connections

| Option | Verdict |
| --- | --- |
| Each part has its own list of phones, and is told of every change | No. Nine parts need the same dozen facts, and nine copies of "is it fenced?" are nine chances to disagree. |
| One shared record with every part's fields | No. It is the old struct under a new name. |
| A read-only interface over the server's record | No. It would have some thirty methods, and the counts of copies call them for thousands of phones. |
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
| `delivery` | lanes, and sealing what goes in them | Five parts send through it. |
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
