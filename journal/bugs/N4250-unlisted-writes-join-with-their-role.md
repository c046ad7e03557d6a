# N4250. A reader's writes that the roster had not listed joined the history unreviewed

**Found by** the project's own records, as what [N1172](N1172-held-write-joins-with-its-role.md) left. **Fixed.**

**It showed** when a read-only phone had 2,098 writes held, and was made a carer's again. At its next start, 50 of them went into the history.

**Cause.** Only the writes that the roster listed for review stayed forbidden, and it lists 2,048 at once.

**Fix.** The act that lets a phone write again names, by range, every write of it that the server holds, has turned away, or knows a holder to carry. Those stay forbidden until they are accepted.

**No fix is possible** for a phone that was out of reach from before the one act until after the other. Its writes carry no sign of either but its own clock, and are the same bytes whether they were made before, between or after. It never knew that it was a reader, and nobody was told that they were refused.

**Test.** `TestAReadersWritesThatTheRosterCannotListStillAwaitReviewOnceItsPhoneIsACarersAgain`, which failed before.

**Cost.** About 20 bytes of roster for each range, of which the act names 1,024 at most.
