# Accepted API writes forgot which came first

**Found by** an independent tester (a model), who saw it once.

**It showed** with two triages that a lab's program had made safe at a server, and a third at its replacement with `Lifeboat-After`. The old server was revoked before the first two were heard of. Once accepted they were listed last, and all three were in dispute.

**Cause.** An API write says by position which others it follows. Acceptance gives new positions. N43's fix restated what phones had seen, and left API writes out. Nor can that way mend a successor that is in the history already.

**Fix.** An accepted API write names its void position, in the `seen all` that it did not use. Whatever follows that position follows the write, wherever the two are listed.

**The listing stays.** An accepted record has a new position, as promise 3 says of one whose first stamp is gone. So it can also be listed before another accepted record that its author had seen, when it is moved before that author's next write. I tried that too: the chart is right, since a record replaces what it saw wherever that is listed.

**Tests.** `TestAnAcceptedOutsideWriteGivesWayToThoseThatFollowedIt`, `TestAnAcceptedRecordReplacesOneThatItSawAndIsListedBefore`.

**Cost.** One span on such a write. A successor with no `Lifeboat-After` still raises a dispute, since nothing shows the order. So does one in a site that was imported afterwards.
