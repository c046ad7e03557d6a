# N598. After damage to a roster, a pending act can vanish and come back at a restart

**Fixed**, as [R15](R15-stranded-roster-records.md). Found by the soak, at seed 3506946.

**It shows** as two servers with different histories. An operator had revoked a standby, and no phone had stored that. The server's roster was then damaged, and it went on
without the revocation, with three of the standby's entries in its history. At its next start the revocation was back, and those three went to review. Nothing was lost.

**Cause.** `roster.Load` leaves out the pieces that follow a damaged one, to be fetched again. They stay on the disk. If phones have the damaged piece and not the later ones,
those are read only at the next start. An act that was called done is on phones too, and comes back from them.

**A likely fix** is to keep those pieces in memory, and try them again after each merge. A phone's roster could then grow by more than it was sent, so the handshake needs checking with it.

**Test.** `TestRecordsAfterADamagedPieceCountOnceItIsFetchedAgain`.
