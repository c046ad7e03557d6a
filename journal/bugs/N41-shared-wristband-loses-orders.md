# N41. With two people on a wristband, one's death stopped the other's drugs

**Found by** an independent tester (a model).

**It showed** as a row that stayed on the board with nothing due, and whose new orders lapsed at once.

**Cause.** The board allowed for a shared wristband, and the drug chart did not.

**Fix.** While the `identity` alert is open, a death ends no order, and a discharge hides nothing that is due.

**Test.** `TestOneDeathOnASharedWristbandStopsNobodysDrugs`. The drawn charts' rule, that nothing is open after a death, now holds for those who are off the boards.

**Cost.** Until the chart is split, the dead patient's orders are due on it too, as they were before the death.
