# A record that awaits review is an entry

## The problem

A held record was in no run, so nothing that carries history carried it. Each way back had been given its own means: dockets on phones, two messages for spares, and a side store on the stick. A review counted 17 bugs in those.
The last, N1019, was that neither side channel carried a held entry's stamp, so a spare that accepted it gave it a new position.

## What was built

The server stamps each held record, with its stamp if it has one, as the body of an outside write on an entity that is no patient. The id is a hash of that body, so a second server makes the same wrapper, and it fills the first one's hole.

| Choice | Why |
| --- | --- |
| Pieces of 16 KiB | A record of any size fits, and no wrapper is a large body, whose room can run out alone. Base 64 costs a third more. |
| A reserved token tag marks a wrapper | The ledger already indexes positions by that tag, and no author can set it. The kind and entity alone could be forged through the API. |
| Readers do not see wrappers | Counted among `events`, they would have changed every export and feed that 0.8.0's manual describes. The simulator asks for them, and holds them to every promise. |
| The queue still has its own copy on the server | A record must be held before a term is open, as when a revocation is found at a start. |
| The roster still names held records and their charts | In a rebuild, a chart is served long before an old wrapper's page is back. Its dose must be in doubt meanwhile. |
| Phones still keep excluded runs until those are accepted | Wrapping is bounded, so a wrapper cannot be the only way back. |

## What it costs

Phones keep a rejected record for good. A thief could fill them, where before he could fill only 256 MiB of the server's disk. So wrapping stops at 8 MiB for one author and 32 MiB in all, and an acceptance makes room.
Beyond that a spare lacks what 0.8.0 would have copied to it. The phone that brought the record still has it.

## What went wrong

- **A wrapper can be a gap.** Its server dies with only its index copied, and the write then reaches the history some other way, so nothing wraps it again. The queue now looks for such holes, and fills them from the history. `TestALostWrapperIsNoGapOnceItsRecordHasComeAgain`.
- **A wrapper can be void,** when its own server is revoked. Wrapping a wrapper would have hidden the record one level down. It is opened, and stamped again as it is.
- **An export had false gaps** at the wrappers' positions, at the site that imported it. It now names `unused_positions`.

- **A rebuild can add a wrapper.** A server that has heard only some phones holds a record whose true entry is on the others, and wraps it. The simulator took that for two answers, in 15 of 300 runs of one story. It is a new entry that no reader sees, and is made only once, so the check now allows it, and still demands every earlier wrapper.
