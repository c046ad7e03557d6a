# N3753. A phone with a full disk, and then many starts with no server, was listed as two

**Found by** the fix to [S31](S31-phantom-phones.md), which left this case. **Fixed.**

**It showed** as a false exception, after about 47 starts with no server.

**Cause.** A server had heard a boot that the phone had no room to mark as heard. The list of boots must fit a vital record, so that boot left it in the end, and the phone passed for a restored backup.

**Fix.** Boots that overflow the list go to a record of their own, which the phone shows in its proof and deletes at its next welcome. The server uses them only to tell one device from two.

**Rejected.** Marking each boot before it is shown would add a sync to every first handshake. Letting a full list pass would hide a phone that was truly restored.

**Test.** `TestAPhoneThatHadAFullDiskIsNoCopyAfterAnyNumberOfStarts`, with 60 and 500 starts. It failed before.

**Cost.** One byte in each proof, and nine for each start beyond 47. The record keeps the first 4,096, so the false exception now needs a full disk at a welcome that comes after that many starts with no server, and then 47 more.
