# N833: retiring phones erased their copies of a dose that awaited review

**Found by** an independent tester (a model). It is another route to Q3.

**How it showed.** A dose was copied in an outage, and its author was stolen and revoked, so it was held. Both holders retired, the server died, and the dose was gone.

**Cause.** A retiring holder was released from anything that the server had stored for review. The story `copies-under-review-free-a-leaver` demanded that.

**Fix.** It is released only once the write is accepted and safe, or its rejection is.

**Cost.** Such a retirement waits for the review. The simulator's operator now accepts what a leaver carries, as it already did for a leaver's excluded runs.

**Test.** The story `copies-under-review-keep-a-leaver`, which replaces the old one.
