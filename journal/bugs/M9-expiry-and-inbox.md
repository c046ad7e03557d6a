# M9. No expiry draws no warning, and the inbox miscounts

**Found by** an independent tester (a model). There were three faults.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Blood with no expiry was given at the first press. | A check that could not be made read as passed. | The Transfuse form warns. It is no hazard, and the unit is still on offer, since the label can be read at the bedside. |
| The badge was one too high for a unit in two patients. | The badge and the list each counted for themselves. | Both use `eachAlert`. |
| Once both were decided, a third card came. | The unit's own alert had only been hidden by the patients'. | The decision is written on the unit too, whose alert has the same id. |

Hiding that card while a patient's hazard is decided was rejected: it would return at their discharge, and other wards would keep it.

**Test.** `charts.test.js`. `rebuild.test.js` no longer acknowledges the third card, and some tests' units gained an expiry.

**Cost.** One more press for a unit with no expiry. Such a hazard has the new field `unit`.
