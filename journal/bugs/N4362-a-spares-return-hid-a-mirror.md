# N4362 and N4363. The access log misjudged which mirrors were away

**Found by** an independent tester (a model), who tried the fix of S51.

**How it showed.** A mirror was out of reach, and was exported. Once the site's spare restarted, `access` no longer said that the mirror might have more. And a spare that restarted while its link was down stayed away for good.

**Cause.** The log went by the table of clients. That drops every mirror that has left whenever any mirror connects, and keeps one whose old link closes after its new one has opened.

**Fix.** The table keeps each key's latest client, and the log goes by that.

**Test.** `TestAMirrorIsAwayByItsOwnLatestLink`, which failed both ways.

**N4363.** A mirror counted as connected until its silent link timed out, after about 40 s. An export there in that time was absent, and nothing said so.
A shorter timeout would not do, since an idle mirror speaks only every 25 s. So each question now asks the connected spares and mirrors, and names any that has not answered in 5 s. A phone is away once it has been silent for 15 s.
That costs a question one round trip, or 5 s while a link is dead. `TestAMirrorWhoseLinkHasGoneSilentIsAwayAtOnce` and `TestAPhoneWhoseLinkHasGoneSilentIsSoonAway` show it.
