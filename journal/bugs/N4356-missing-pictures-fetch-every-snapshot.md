# N4356. Pictures that were still to come had every phone send its snapshot

**Found by** the drill `raid`, at full size.

**How it showed.** Once every record was back, a third to a half of the air went on `Directory` messages to the server, for over six minutes. Pictures got a tenth.

**Cause.** While any entry is missing, the server collects each different snapshot, in case one has it. A picture that lacked its blob counted as missing, though no snapshot has one. By reading, one lost picture would also have kept old snapshots on the phones for good.

**Fix.** Only an entry that is not recorded counts.

**Test.** `TestPicturesThatAreStillToComeDoNotHaveEveryPhoneSendItsSnapshot`, which saw ten without the fix.
