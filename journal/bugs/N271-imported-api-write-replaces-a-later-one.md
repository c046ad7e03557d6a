# N271. An imported API write replaced one that it had never followed

**Found by** a review, as a lead about writes that were held for review. Tests then showed three ways. **Fixed.**

**It showed** as an old site's green triage, accepted from review, replacing the new site's red with no alert. So did a plain import with `--same-patients`. And two leaders' triages that were in dispute lost their alert in the move.

**Causes.** An API write says how far its server knew each term to have come, and an import restates that in new positions.

- If it had followed nothing that was imported, it was left naming nothing. It then passed for a write of 0.5.0, which is taken to follow all that is listed before it.
- Otherwise it was taken to follow every earlier position of the new term, and not only those that it named.

**Fix.** Such a write names the position that it is about to get, and an API write follows only the positions that it names. One of 0.5.0 that is held for review is taken to follow its own term, as in [N187](N187-accepted-old-api-write-undoes-a-later.md).

**Tests.** `TestAnImportedOutsideWriteThatIsAcceptedReplacesNoLaterOne`, `TestImportedOutsideWritesReplaceOnlyThoseThatTheyFollowed`.

**Cost.** One span on such a write.
