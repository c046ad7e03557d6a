# N1122, N1123 and N1125: which files had heard of a revocation

**Found by** an independent tester (a model), on the real programs. All are faults in [N1061's fix](N1061-N1062-imports-take-a-thiefs-record.md) or N1012's second.
There, a file that names no revocation is taken to have heard of one if it has that revocation's `next` position.

## N1122: an unaware file passed for having heard. Fixed

**It showed** when the first stamp after a revocation was that of a replacement which had not heard. A file with that stamp brought in a thief's false death, with no flag.

**Cause.** `next` was taken from any later term.

**Fix.** It is taken only from the revoker's term, or one that was opened with knowledge of the revocation. The test is in `core/server/notices_test.go`.

**A wrong guess.** The test first assumed that a replacement opens a new term when it hears. It does not, and nothing records at which position it heard.

**Cost.** So no position of that term counts. A file that ends in it doubts the later terms of a 0.7.0 file, as in N1123.

## N1123: a phone from a drawer flags a 0.7.0 file's sound records. Partly fixed

**It showed** with no theft. A phone was put away after a change of kit and before the next write. Its file flagged 30 of a 0.7.0 file's 31 records, or held them if it came first.

**Cause.** Its revocation had no `next`, so no file of 0.7.0 could show that it had heard.

**Fix.** If nothing has been stamped, `next` is the position that will be. With one write before the server's restart, the real programs flagged 31 records before the fix, and flag none now.

**Open,** as in the tester's own script: the server restarts before any write. The 0.7.0 file then has an unknown term, and no position of a term that had heard.
So has the file of a phone that met a stolen standby (N1061). Files do not name their release, so the two histories give the same evidence. A 0.7.0 file cannot be changed, but ours could be:

| Not chosen, on paper | Why |
| --- | --- |
| Doubt no term unless the knowing file has a write after the revocation. | A site that revokes and then moves would take a false death silently. That is worse than a review. |
| Mark every new export, and doubt only marked files. | Every site's export would change at the upgrade, and a thief's term in a 0.7.0 file would pass. There was no time left to test it. |

## N1125: an accepted write is flagged again. Open

A 0.7.0 site accepted a revoked phone's write. A late file names that phone and lacks the write, which is then flagged. It stays in the history.
The 0.7.0 file reads just like that of an unaware server which stamped the stolen phone's write, so the same options apply. Nothing was built.

Both are a limit of promise 7. `TestTheSoundRecordsOfAFileOf070StayInTheHistoryFlaggedUntilTheyAreAccepted` tests the flag and the remedy.
