# A mirror at headquarters got some records minutes late

**Found by** two tests that failed by chance. **Fixed.** Nothing was lost unless the site went in those minutes.

**How it showed.** In CI, `TestABlankMachineGetsFromAKeptMirrorWhatNoSurvivorHas` waited a minute for a mirror that was connected.
On a busy machine, `TestAnAllergyCrossesASatelliteInTheFirstSpellAheadOfEarlierPhotos` failed about one run in twelve, each time in its second spell.

**Cause.** The server sent each new record once, to the mirrors that were ready just then, and left the rest to their next sync. That suits a spare, which syncs every three seconds.
A mirror that saves data syncs every two minutes while nothing changes, and one sync of pictures can take longer still. [N1361](N1361-idle-mirror-gets-a-picture-late.md) was one case of this, and its fix covered only that case. There were four more.

| What was not sent | Change | Test |
| --- | --- | --- |
| A write between two links. The host looked for such a gap ten times a second, and a new call replaced the old one in 10 ms. This was the failure in CI. | The mirror syncs on every welcome. The host no longer looks. | `TestAnIdleMirrorGetsWhatWasWrittenBetweenTwoOfItsLinks` |
| A write while the link had stalled in a picture, if the same connection then came back. This was the satellite's failure. | A stalled mirror is sent records like any other. | `TestARecordReachesAMirrorWhoseLinkHasStalledInAPicture` |
| History that a late phone brought. | The server sends `SyncSoon`, once at most between two syncs. | `TestAnIdleMirrorGetsTheHistoryThatALatePhoneBrings` |
| A backlog that came in a rebuild. | The same. | `TestAnIdleMirrorGetsABacklogThatCameInARebuild` |

**Wrong guesses.** The first was that the change from `site-lost` to the server had left the mirror at a shut door. Its log only looked so: the server had called again because its own disk had been locked.
For the stalled link we first sent `SyncSoon` too. The satellite still failed 3 runs of 36, since the sync that it asked for was behind eight pictures. With the records sent at once, it passed 32 runs of 32.

**What is left.** History and backlogs that come during a sync of pictures wait for its end.
