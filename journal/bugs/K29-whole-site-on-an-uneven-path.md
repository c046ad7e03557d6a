# K29. A whole site on a jittery path can miss the deadline for a stamp

**Found by** the project's own records. **Open.**

**It shows** in 1 of 96 plays of the story that seed 32413862 drew, where it was 4.

**Cause.** The pacer takes the uneven wait between two chunks for airtime, so the site moves about 64 KB a second, and a write waits behind photos.

**What failed.** [Six changes to the pacer](../simulator.md#still-open-a-whole-site-on-an-uneven-path), of which the best halved the misses. None has been tried since.

**Test.** `TestAWholeSiteOnAnUnevenPathMeetsItsDeadlines`, which is expected to fail.
