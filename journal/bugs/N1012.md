# N1012. An import brought in a record that the site had rejected

**Found by** an independent tester (a model). 0.7.0 has it too. **Fixed.**

**It showed** when a stolen server's false discharge had been rejected, and phones that had not heard of the revocation were exported and imported. The patient left the board, with no flag.

**Cause.** An import believed the file about which lines are for review. A file knows only what its phones had heard.

**Fix.** The site judges each line (`rescue/keptout.go`). It holds one that it has held or rejected, that a revoked phone never had stamped, or whose stamp is suspect.
A stamp is suspect if it is void, if a revoked server gave its position to another event, or if its term is unknown to those who know of the revocation. A thief's restart makes such a term.

**Other routes.** A new site knew nothing of the old one's revocation, unless the record itself had come for review. So an export's first line now has the void positions and the held and rejected writes, and the import
puts those on the roster. If the ignorant file comes first, the later one flags the record, which staff may have acted on.

**Not chosen.** To refuse a file that has not heard would lose the sound records of a phone that cannot connect.

**Tests.** `api/import_keptout_test.go`.

**Cost.** Three fields on an export's first line, and one on the roster. A record that is held here, and has since been accepted at its old site, must be accepted here too. One that was rejected only there is held here afresh.
A file names 100 ranges of each kind at most. Files of earlier releases name none.

**A second fix.** A new site was not told which of the old one's phones were revoked, and took a stolen phone's outbox. A file now names them. If another file has not heard, that phone's unstamped writes are held,
and those with stamps that its revokers did not know are flagged. In the other order both are flagged. The tests are in `api/import_revoked_test.go`.

The first draft believed every file's list. But a stolen server can revoke the whole day shift, whose later records would all have been flagged. So the list goes by the files that know of the most revocations of servers.
