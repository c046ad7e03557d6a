# N601. A spare that had the new kit early was revoked by the change

**Found by** the simulator.

**It showed** as a spare that did not take over.

**Cause.** A change revokes every server that is not known to be of the new kit, and only opening a term showed that.

**Fix.** The sighting of a later kit's server carries its certificate.

**Test.** `TestASpareThatTookUpTheNewKitEarlyIsNotRevokedByTheChange`, which was expected to fail.

**What failed, or was set aside.** Noting only the lineage would have let a thief with the old kit claim it for his own key, and so be a reader of phones' files.

**Cost.** About 100 bytes on the roster for each such server, and 192 more for each change.
