# G3. After a revocation, only the first minute of a slow stick was read

**Found by** an independent tester (a model).

**It showed** as 234 of 301 records, at every start, with `missing` 0.

**Cause and fix.** See G2. The restore at a start still ends after a minute, so that phones do not wait. The reader then goes on with what is left, for as long as that takes.

**Test.** `TestAStickThatComesLateAfterARevocationIsReadWhole` shows that the reader gives a private copy whole with no restore at all. The project has no test with a stick that takes over a minute.

**Cost.** As G2.
