# N351. A form that 0.5.0 took counted twice if it was sent again while its file could not be read

**Found by** a review of the fix of [N350](N350-new-forms-refused-after-a-backlog.md), which brought it back. **Fixed.**

**Cause.** So that care would not wait, a phone with no marks for an earlier release's forms took every form, with a warning. A warning does not stop a dose from being recorded twice.

**Fix.** It refuses, as it did. That costs [N354](N354-upgrade-with-a-bad-file-refuses-forms.md).

**Test.** `TestAnUnreadFormOfAnEarlierReleaseCountsOnce`.
