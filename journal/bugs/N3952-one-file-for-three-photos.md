# N3952. A test wrote each photo over the last

**Found by** a plain run of `photos.test.js` on a busy machine. **Fixed** in the test.

**It showed** as two photos on a form that had been given three.

**Cause.** The test wrote all three to one path. A browser reads a chosen file later, and cannot once it has changed. The app's complaint was cleared by the next choice.

**Fix.** Each photo has a file of its own.

**Test.** With each decoding delayed by 0.4 s, the old test failed at the same line, and the new one passed.
