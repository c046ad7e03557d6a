# N45. A stick's folder left `unread` while it had the only copy of records

**Found by** an independent tester (a model), in two ways, after G2's fix. At `current` with nothing unread, the manual allows deleting the folder.

**It showed** on a standby, which cannot open a private copy: revoking the lost server cleared the warning. And with one bad bit in a private copy's roster, a replacement got 1 of 21 records, though phones brought that roster two seconds later.

**Cause.** The reader struck off runs that the server had not taken: those that a revocation had come to exclude, and those that it had refused. It did not count a locked copy's roster at all.

**Fix.** Each folder's reading keeps what the server has yet to get, of runs, roster and held events, and the folder is `unread` until that is nothing. A folder with refused runs is read again whenever the server's roster grows.

**Tests.** `TestRevokingALostServerLeavesItsLockedCopyUnread`, `TestADamagedPrivateCopyIsReadAgainOncePhonesBringItsRoster`.

**Cost.** A locked folder's excluded runs count as lacked even if the server has their records under another seal. One start with the kit settles that.
