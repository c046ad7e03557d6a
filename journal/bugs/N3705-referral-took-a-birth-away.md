# A later referral took away a birth that its sender never saw

**Found by** an independent tester (a model), before 0.9.0 was released. **Fixed.**

**How it showed.** The receiver had recorded a girl's birth. The sender changed its guess from 18 to 20, and its next file removed the birth with no alert. A birth that a sender put back left the receiver with no age at all.

**Cause.** A file's details are compared field by field, and the fix for S38 let one field remove another.

**Fix.** A referred age leaves a birth that its sender had not seen, and raises `age`. An age or a birth that the sender puts back in place of the other is written again.

**Test.** `ages_test.go` in `referral`.

**Cost.** None.
