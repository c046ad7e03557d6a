# N1073: after a restore from a newer backup, a lost write was listed last

**Found by** an independent tester (a model). **Fixed.**

**How it showed.** In an outage a phone was restored from an old backup, recorded green, and was restored from a newer one. It then recorded red. Holders brought green, and it was listed after red.

**Cause.** A lost write could be put only before a boot that was linked straight into its own past. Red's boot was linked to a later write, of another branch.

**Fix.** Any boot counts whose links lead back into that past without passing through the write (`order/branches.go`). The clock still decides among those.

**Test.** `TestLostWritesAreListedAsTheyWereWrittenWhicheverBackupsWereUsed` draws 500 histories, in which each boot goes on from any earlier write. The older test had only one backup.
214 were out of order before the fix, and 21 are now.

**What went wrong.** The simulator refused the first version, at seed 60000956. A phone and its clone had restarted and written at once, with clocks 0.2 s apart, and the later write was moved ahead.
So a write that had seen the other branch is moved only if the clocks differ by over 2 s. `TestClonesThatWriteAtOnceAreNotOrderedByTheirClocks` has both sides.

**Cost.** A clone's write with a slow clock has more boots that it can be put before, as in N974.

## N1140

In each of those 21, holders bring a lost boot before the lost write that it is linked to. Its past is then unknown, so it gets no note. The earlier write's note places both when it comes, unless the phone used
another backup between the two. They then belong in two places, and a note has one.

It was fixed by [ordering branches when they are read](../branches-ordered-when-read.md), which replaced these notes. None of the 500 is out of order now.
