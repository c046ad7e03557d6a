# N1002: a mistyped id put a colleague's later writes before records that were already safe

**Found by** an independent tester (a model). It came from U5's fix; 0.7.0 does not have it.

**It showed** when a dose that was written with no server named its order's counter as 22, and not 2. The doctor's next 20 writes, on any chart, were each listed before that dose.

**Cause.** An id in a body becomes an edge, and the order took every edge for true.

**Fix.** A server notes a fence on a write that an entry awaits, if it was written after that entry was stamped. No edge from there or earlier then reaches it, or its boot's later writes.
The evidence is that its author had been sent the entry, or else a checked clock that is later than both the entry's own time and its stamp.

| Other option | Why not |
| --- | --- |
| Make an edge only of an id that the phone has been shown | `phone run` is shown nothing, so its doses would again come before their orders. |
| Follow only an edge whose very event has come | All 20 writes would move when the 22nd came. |

**Tests.** `TestAMistypedIDMovesNoWriteThatWasMadeAfterIt` and `TestOneWrongClockDoesNotPartADoseFromItsOrder`.

**Left.** A write with an unchecked clock, whose author had not been sent the dose, looks just like a true order that came late, and is moved. So is a backlog that passes the mistyped counter and is truly named beyond it, if its phone had sent nothing in between.

**Cost.** About 12 bytes on one entry for each mistake, in a new note (135). Stamping a named write reads one more entry's time.
