# N351. A form that 0.5.0 took counts twice if it is sent again while its file cannot be read

**Found by** a review of [N350](N350-new-forms-refused-after-a-backlog.md). It is what is left of N161. **Open: no fix is possible.**

**It shows** if every start of `phone run` since its upgrade has had read errors, and a form from before the upgrade, whose trace is in the unread part, is sent again.

**Why no fix is possible.** 0.5.0 kept a form's name in one place, and no server learns it. Take two disks that differ only in whether the unread part has form F. The phone reads the same from both, so it takes F on both, and counts it twice on one, or refuses it on both, and stops care on the other.

**What was tried.** The fix of N161 refused. That stopped every form for as long as the file was bad, which may be days, to guard the few that are sent again across an upgrade. The phone now takes them, and says at its start that such a form would be recorded twice.
Forms that it takes from then on have marks, and one start that can read everything ends the doubt.

**Tests.** `TestAnUnreadFormOfAnEarlierReleaseCountsOnce` is expected to fail. `TestAPhoneThatIsUpgradedWithAnUnreadFileTakesNewFormsOnceEach` has the rest.
