# N4546. The handover files of earlier releases were refused as forged

**Found by** an independent tester (a model). **Fixed** before it was released.

**How it showed.** A phone of 0.8.0 or 0.7.0 saved a file with an unsent allergy. The upgraded server said that it was not signed by the phone that it names.

**Cause.** The signature was checked over the head as this release encodes it. A checkpoint has gained a field, so the bytes differed for any phone that held one.

**Fix.** It is checked over the bytes as they came, so no later change of a field can do the same.

**Test.** `TestAFileOfAnEarlierReleaseIsRead`, which failed before.

**Cost.** None. 0.8.0 cannot read a new file, and the notes on upgrading now say so.
