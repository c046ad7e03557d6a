# N4203: a child's hypothermia or high fever raised no flag

**Found by** a review of the manual's limits (L17), and confirmed by test.

**Cause.** PEWS gives no points for temperature, so a newborn at 33 °C was flagged no more than a well one.

**Fix.** The default table flags a child as See urgently at 35 °C or less and at 40 °C or more, and in the first year under 35.5 and from 39. No points are added. A language model chose those limits, high enough that a ward's ordinary fevers raise nothing, and no clinician has reviewed them.

**Test.** `TestAChildsHypothermiaOrHighFeverIsFlagged`.

**Cost.** Stored charts can gain a flag. A child's score reads "at least" until a temperature is recorded. A site's own table is as it was.
