# U9 to U12. A mirror made up its own standing, and refused every token

**Found by** independent testers (models). **Fixed.**

**It showed** as a report with no exception and no unheard phone (U9), `whole` as of now though it lacked an earlier write (U10), and `gaps` for ever after a write-off (U12). Over HTTP, every token got 503 (U11).

**Cause.** A sync carried only the state's name, and the mirror filled in the rest from what it had: the sync's time, empty lists, and its own count of the missing.
The check that a server has heard of revocations asked the leading core, which a mirror never has.

**Fix.** The leader sends its whole standing behind each of a mirror's syncs, with how many events it had. The mirror repeats that, and says `gaps` only if its copy lacks more than the leader did.
It stores the standing, because a restart after the site had gone gave `caught-up` as of now. For one that has never been told, see N876.
It takes tokens once it has synced, since its start, with a leader that a phone has reached.

A stopped folder always counts as rebuilding, so it held back for ever the records whose link between boots is lost. A mirror's report would then have said `whole` without them. A stopped folder now holds nothing back.

**Not chosen.** Letting a mirror take any token that its disk knows. A mirror that was off during a revocation would then honour that token.

**Tests.** `TestAMirrorGivesItsLeadersStandingEvenAfterTheSiteHasGone` and `TestAMirrorStandsWorseThanItsLeaderOnlyIfItsCopyLacksMore`. Under 1,800 writes a second with photos, 66 reports of 66 said `whole` with no exception.

**Cost.** A new message, of about 30 bytes a sync. Its lists are sent only when they change.
