# K27. A write that is larger than its connections never becomes safe

**Found by** the project's own records. **Open.**

**It shows** with a body of 300 kB on links that each end after 100 kB. The upload is resumed and the write is stamped. After a minute it is still not safe.

**Cause.** A copy to a phone starts again on each connection.

**What a fix needs.** The phone would keep a part-download across connections and say how far it has got, and the server would make the same bytes again. Today it packs each copy afresh, with whatever else is waiting. That changes the protocol, and has not been tried.

**Test.** `TestAWriteLargerThanAnyConnectionBecomesSafe`, which is expected to fail.
