# N4362 and N4363. The access log misjudged which mirrors were away

**Found by** an independent tester (a model), who tried the fix of S51.

**How it showed.** A mirror was out of reach, and was exported. Once the site's spare restarted, `access` no longer said that the mirror might have more. And a spare that restarted while its link was down stayed away for good.

**Cause.** The log went by the table of clients. That drops every mirror that has left whenever any mirror connects, and keeps one whose old link closes after its new one has opened.

**Fix.** The table keeps each key's latest client, and the log goes by that.

**Test.** `TestAMirrorIsAwayByItsOwnLatestLink`, which failed both ways.

**N4363 is open.** A mirror counts as connected until its silent link times out, after about 40 s. An export there in that time is absent, and nothing says so until then. No fix has been tried. `TestAMirrorWhoseLinkHasGoneSilentIsSoonAway` is expected to fail.
