# K6. A spoiled share counted as sound, and again after each restart

**Ending:** fixed.

**Found by** the project's own records.

**It showed** as a site that promised any 3 of 6 phones, of which three then lacked 90 records.

**Cause.** A report lists shares by their keys. The scrub checked one share at each sync, so a round took days, and its mark was not stored. The server sampled no share of a photo.

**Fix.** After each start a phone holds all its shares to their proofs, up to 64 at a time, and rests three times as long as a step took. If it found any wrong, it syncs at once to have them replaced. The server samples shares of large bodies too.

**Test.** `TestSharesThatWereSpoiledWhileAPhoneWasOffDoNotCount`, `TestSharesOfPhotosAreSampled`. The simulator now holds promise 8 against a phone with spoiled shares from 10 s after its start (K56).

**What failed.** The first test spoiled every share, and passed without the fix: the scrub found one, and a phone that lacks any is not counted.

**Cost.** A phone reads its shares once after each start. A spoiled one counts until the steps reach it, and damage to a running phone's disk until the scrub or a sample does. No check can know of damage that came after it.
