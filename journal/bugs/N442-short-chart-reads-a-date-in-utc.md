# N442. What a phone kept of a chart was chosen with dates read in UTC

**Found by** a review of N325's fix, and then shown on drawn charts.

**It showed** away from UTC, where some records had a date alone for their time of care. Another ward's phone lacked the last dose, or had another due time than the server.
The ward's own phone could show an older reading as the latest.

**Cause.** `Care.Keep` folds with no zone, so it put such a record on the wrong side of one from near midnight.

**Fix.** It no longer rests on their order. A summary of such a chart keeps all its drugs. The latest readings are taken from those with a date alone, and from the rest, too.

**Checked** on drawn charts, five hours west and nine east. Before, 67 to 239 in 12,000 differed in a last dose or in what is due, and 9 to 45 in a sign. After, none in 5,000 differs in drugs,
and two in a sign. In the one that was read, several readings have the same date and no time, so none is the latest.

**A wrong guess.** The lack of a list of copied phones changed none of 12,000 charts.

**Tests.** `TestAnotherWardsPhoneHasTheLastDoseThoughOneHasADateAlone`, `TestAPhoneHasTheLatestReadingThoughOneHasADateAlone`.

**Cost.** Such a summary is larger, as a merged chart's is.
