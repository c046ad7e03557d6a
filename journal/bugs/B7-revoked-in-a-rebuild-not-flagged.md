# B7. A phone that was revoked during a rebuild got later writes in, unflagged

**Found by** an independent tester (a model).

**It showed** as a write that the old server stamped after the revocation, in the history under its plain author.

**Cause.** A revocation lists the positions that were known, and the phone's events at any others are flagged. In a rebuild, or when the term's log was nearly full, it listed none, and that meant all of every earlier term.

**Fix.** It always lists them, in a new term if it needs room. A new key beside the record says that nothing else is trusted, so stored revocations mean what they meant. This also ends the flagging of a higher term's known events by a second leader that revokes while it rebuilds.

**Test.** `TestAPhoneThatIsRevokedDuringARebuildGetsNoLaterWriteInUnflagged`.

**Cost.** Sound writes of the phone that no heard phone had shown to exist are flagged too, until they are accepted. They stay in their charts.
