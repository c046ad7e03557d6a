# A pause of the server ended its promise of how many phones are enough

**Found by** `TestStaffComeAndGoInTheHistory`, which failed 6 of 12 runs under pauses. **Fixed.**

**How it showed.** After any new term, `phones_needed` was 0 until some phone had synced again, which at a small site can take five minutes. Nothing had changed on any phone.

**Cause.** A sync counted only in its own term, since a phone might have synced with another server between two.

**Fix.** Syncs are doubted when there is evidence of another server, as the roll call is. One that a new term cuts short is forgotten, as it already was when its connection ended.

**Test.** `TestAFreezeDoesNotEndThePromiseOfHowManyPhonesAreEnough`.
