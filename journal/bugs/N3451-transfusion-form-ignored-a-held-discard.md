# N3451: the transfusion form said nothing of a unit whose discard awaited review

**Found by** a review, in looking for more of the kind of N3067. A unit's discard was held, and the form that gave that unit to a patient drew no warning.

**Cause.** The check asked whether the patient's records awaited review, and not the unit's.

**Fix.** It asks of the unit's too, and says that the phone may lack a record that the unit was given or discarded.

**Test.** `TestATransfusionIsWarnedOfWhileARecordOfItsUnitAwaitsReview`.

**Cost.** None. The app's list of stock still has such a unit, whose page says that records await review.
