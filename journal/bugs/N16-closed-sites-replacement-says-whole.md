# N16. A closed site's replacement said `whole` with no records

**Found by** an independent tester (a model).

**Cause.** The extent came from what phones hold, and they had erased everything. Retired phones are not waited for, so nothing was missing and nobody unheard.

**Fix.** The closing names the archive's positions, and the extent takes them in. The replacement says `gaps`, and under `except` that the entries are in the mission's archive.

**Test.** `TestAClosedSitesReplacementSaysThatItLacksWhatWasErased`.

**Cost.** To close again at such a server, for a late phone, those gaps must be written off first.
