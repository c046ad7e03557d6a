# N4642. A bag that ended early hid the next

**Found by** an independent tester (a model), in the fix of [N4209](N4209-infusion-is-not-added-up.md).

**How it showed.** Six bags of paracetamol 1 g, each paused as finished after 14 of its 15 minutes, raised nothing. A new syringe at another rate, 15 minutes early, counted for 15 minutes.

**Cause.** A restart or a change of rate was of the same bag unless that was reckoned quite empty.

**Fix.** It begins a bag if at most a fifth and half an hour are left. A fifth alone was rejected, since that is hours of a slow syringe, in which rates do change. With up to half left, the records cannot tell. So a form also adds up the day as if those were new bags, and says that it could not add up if that passes the maximum.

**Tests.** `TestABagThatEndsAMinuteEarlyDoesNotHideTheNext`, `TestANextSyringeAtAnotherRateCountsOrIsAskedAbout` and `TestFourBagsADayThatEndEarlyRaiseNothing`. `TestAChangeOfRateIsNoNewBag` demanded silence after a change with 6% of the bag left, which is this bug. It now demands the question there, and silence after earlier changes.

**Cost.** A true restart or change of rate in a bag's last minutes counts as a new bag until somebody pauses or stops it. The chart's hazard goes by the lesser reading, so a bag that is replaced earlier than that, after a pause or at another rate, is left to the forms.
