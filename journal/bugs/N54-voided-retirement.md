# N54. A retirement that a server's revocation voided could not be made again

**Found by** an independent tester (a model), from the code. Another model made it show.

**Cause.** The record that ends a retirement is a revocation, so a void one is held, and `retire` refused a held phone. To confirm it left an honest leaver under `except`. To dismiss it had the site wait for a phone that had erased itself.

**Fix.** `retire` on such a phone records the end again, with the boots that the void record names. It does not if a plain revocation of that phone is held too, since that says that it was lost.

**Tests.** `TestAVoidedRetirementCanBeMadeAgain`, `TestAPhoneWhoseRevocationIsHeldCannotPassForRetired`.

**Cost.** It rests on the operator's word. If a thief made the record up, the phone is taken for a copy of a retired one when it next connects: it is listed under `except`, and its writes come to review.
