# Q1b. A snapshot that only an absent phone had was dropped when its server was revoked

**Found** while fixing Q1, and left with a test that was expected to fail. **Fixed.**

**It showed** as an allergy that was in no chart, though a phone came back with it.

**Cause.** Q1's fix lists on the roster the snapshots that a server has taken before it revokes their signer. A phone deleted any other, since a thief could have signed it.

**Fix.** Such a snapshot is treated as a revoked server's runs are. The phone keeps it until a server sends another. If anything is missing, the server takes it, and holds for review the entries that it has from nowhere else.
No chart is served from it. The phone keeps it, and cannot retire, until those are rejected, or accepted and safe. An accepted entry goes back to its own position.

**Not chosen.** Refusing to revoke a server until every phone is heard. A theft cannot wait.

**Test.** `TestASnapshotThatOnlyAnAbsentPhoneHasOutlastsItsSignersRevocation`, which now also loses the reviewing server.

**Cost.** At a site with gaps, each late phone sends its snapshot once to each server.
