# G5. A holder that took over 5 s to read one answer never delivered it

**Found by** an independent tester (a model).

**It showed** with reads of 100 ms and 70 photos in a page. Each phone read the answer twenty times over.

**Cause.** An answer was dated from before its reads, and so dropped as stale at the next tick. And a phone says nothing while it reads, so the server gave the answer up and asked for the same again.

**Fix.** An answer is dated from the first tick after it. A holder whose reads took over 2 s puts only a second's worth of runs in its next answers, and doubles that while they are quick (`phone/readpace.go`).

**Not chosen.** A fixed small number of runs, which would cost every rebuild many round trips for the tail.

**Test.** `TestAPhoneWhoseDiskIsSlowStillHandsOverAPage`.

**Cost.** None on a quick disk. A slow one wastes its first answer. Answers of symbols are dated rightly, but are not shortened.
