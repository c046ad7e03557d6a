# `status` warned of a night with one phone, and not of one with none

**Found by** an independent tester (a model).

**Cause.** `Shifts.Smallest` gave 0 both for "no phone" and for "not known yet".

**Fix.** Not known is nil. `smallest_shift` is absent until it is known, as before, and can now be 0.

**Test.** `TestAShiftWithNoPhoneIsWarnedOf`, which also checks that a new server does not warn.

**Cost.** A site whose phones all leave at night is warned every day. That is true: it could not be rebuilt at night.
