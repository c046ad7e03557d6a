# V11: `access --since` missed readings

**Found by** an independent tester (a model), on 0.7.0.

**How it showed.** A reading at 10:00:22 was not found from 10:00:20, and was listed before its token was made.

**Cause.** Readings were rounded down to the minute, and then compared as exact.

**Fix.** A server keeps the seconds. A phone still rounds, since its seconds would be a third of the log. Such an entry stands for its whole minute, sorts at its end, and is shown without seconds.
There was a second route: a chart that was opened before `--since`, and again after it, has one entry. The answer now counts those as `earlier`.

**Test.** `TestARoundedReadingIsFoundFromAnyTimeInItsMinute`.

**Cost.** A phone's reading from up to 59 s before `--since` is listed.
