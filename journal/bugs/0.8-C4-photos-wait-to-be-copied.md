# C4 of 0.8.0: with no server, photos wait to be copied

**Found by** a study of the record. **Fixed.**

**It showed** on an idle network: a photo waited up to 23 s for its copies, and was lost with its phone meanwhile.

**Cause.** A hub passed on 48 KiB of backlogs and photos every 150 ms, counting every copy, whatever the channel could carry.

**Fix.** The next batch goes as soon as the last is answered, for up to a quarter of the time. A slow or busy channel gets what the timer gave. A larger fixed batch would have delayed doses on those.

**Test.** The story `pictures-are-copied-as-fast-as-the-air-allows`, which fails on the old pace.
