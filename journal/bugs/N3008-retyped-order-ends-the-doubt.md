# N3008: striking an order and typing it again ended a doubt

**Found by** an independent tester (a model).

**How it showed.** An order was in doubt. The doctor corrected it and typed it again, and it was plainly due.

**Cause.** A new order went by the earlier ones of its drug, but not by struck ones.

**Fix.** It goes by those too, within 2 hours of a correction.

**Test.** `TestADoubtLastsUntilThePhoneIsHeard`. Half of the stories of `TestNoGivenDoseIsPlainlyDue` now retype orders and move patients.

**Cost.** None in the air.
