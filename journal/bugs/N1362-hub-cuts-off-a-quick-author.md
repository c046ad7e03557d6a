# N1362: a hub cut off an author for keeping to the hub's own pace

**Found by** a model's test on real programs, before any release had it. **Fixed.**

**It showed** with no server, on a wired network. A picture of 16 MB was never copied in most runs. Its link was dropped after each 8.5 MB, with any live writes that were on it.

**Cause.** [The quicker pace](0.8-C4-photos-wait-to-be-copied.md) let an honest author pass the rate at which a member counts as a flooder. The simulator's links take at least a millisecond each way, and its story did not fail.

**Wrong guess.** We first took it for the long wait that follows a holder's refusal. A trace showed a new link for each try.

**Fix.** A hub sends no batch early while any member has used half of its burst. The limit itself is unchanged. The picture is copied in 8.7 s, in four runs of four.

**Test.** `TestAnAuthorThatSendsAsFastAsItIsAnsweredIsNotCutOff`.
