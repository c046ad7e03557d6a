# `site-lost` could revoke the lost server before a kept mirror had handed over its records

**Found by** `TestABlankMachineGetsFromAKeptMirrorWhatNoSurvivorHas`, with its processes paused at random. **Fixed.** Nothing was lost.

**How it showed.** A patient whom only the mirror knew of was left out of the history and the report. Their record was held for review, as one that might be a thief's.

**Cause.** The steps wait until each kept mirror is copying and the rebuild is over, and then revoke the lost server. A mirror counted as copying once it was let in, which is one round trip before it says what it holds.
In that time the server seemed to lack nothing. The time is a millisecond on one machine, but most of a second over a satellite.

**Fix.** A mirror is copying only once it has reported in the open term.

**Test.** `TestAMirrorIsNotCopyingUntilTheRebuildKnowsWhatItHolds`.
