# N420. A phone cannot retire while it has the index of a void entry whose body is lost

**Found by** the simulator, while it shortened the story of [N396](N396-leaver-names-a-written-off-void-event.md), and again at seed 92011431. **Fixed.**

**It shows** as a retirement that does not end. Nothing is lost. A revoked server stamped a write unseen, no server has stamped it since, and every copy of its body has gone. The phone erases itself if the body turns up and is accepted, or at the mission's close.

**Cause.** Such a position is void and is no gap, so it can be neither reviewed nor written off. The phone's index may be the only sign that the write was made, and is what puts it under `except`.

**Options that lost.** To store the index on the server, as a closing does, ends the retirement. But a replacement would then say `whole` with no exception, and a leaver may erase only what is safe with any later server. To let `write-off gap all` take such positions would let a thief's key make every chart say that it may lack records, which [N241](N241-revoking-a-server-hides-its-gap.md) refused. It needs a record on the roster of its own, and so a new format.

**Fix.** That record now exists: a *trace* lists the void positions and their events' ids (`review/leavers.go`). The server writes it for a retiring phone, and releases the phone once three others hold it. Every later server counts traced positions under `except`. They are no gap, so a thief still cannot put charts in doubt.

**Why it has the ids.** With positions alone, a replacement could not tell that an event which came later from its author's outbox was the traced one, and the exception would never end. The roster takes 2,048 such ids at most. Positions beyond that stay excepted unless a run of them turns up.
The roster's list of events under review would have needed no new format, but it has the same bound, and a leaver with a whole page's index would have waited again.

**Tests.** `TestAPhoneWithOnlyAnIndexOfVoidEntriesCanRetire` holds the phone back while no other has the trace, then checks a replacement's exception, and its end. Also the story `leaver-with-a-void-index`, with ten seeds.
