# N4154. Each retired phone made every read slower

**Found by** an independent tester (a model) and a review, as leads, and then profiled on real processes.

**How it showed.** After 650 retirements, 300 reads of a short chart cost the server 4.0 CPU-s, where they had cost 0.9.

**Cause.** Each snapshot copied every line of the roster three times, and listed erased phones among those that might be worth finding.

**Fix.** Snapshots share one table of the lines until the roster changes. An erased phone is left out of the absent ones, unless a copy of it has turned up.

**Test.** `TestAReadCopiesNothingForEachRetiredPhone`.

**Not changed.** The roll call still visits every line, which takes about 0.2 ms with 650. A new phone is sent the whole roster, and a status looks at every act.
