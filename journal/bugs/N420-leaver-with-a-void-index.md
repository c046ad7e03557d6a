# N420. A phone cannot retire while it has the index of a void entry whose body is lost

**Found by** the simulator, while it shortened the story of [N396](N396-leaver-names-a-written-off-void-event.md), and again at seed 92011431. **Open.**

**It shows** as a retirement that does not end. Nothing is lost. A revoked server stamped a write unseen, no server has stamped it since, and every copy of its body has gone. The phone erases itself if the body turns up and is accepted, or at the mission's close.

**Cause.** Such a position is void and is no gap, so it can be neither reviewed nor written off. The phone's index may be the only sign that the write was made, and is what puts it under `except`.

**Options that lost.** To store the index on the server, as a closing does, ends the retirement. But a replacement would then say `whole` with no exception, and a leaver may erase only what is safe with any later server. To let `write-off gap all` take such positions would let a thief's key make every chart say that it may lack records, which [N241](N241-revoking-a-server-hides-its-gap.md) refused. It needs a record on the roster of its own, and so a new format.

**Tests.** `TestARetirementEndsThoughAVoidEntrysBodyIsLost` and `TestAPhoneWithOnlyAnIndexOfVoidEntriesCanRetire` are expected to fail. The second fails outright if the phone retires and a replacement names no exception.
