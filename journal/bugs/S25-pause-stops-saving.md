# After a pause of 3 s at night, nothing was saved until the day shift came

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** With 4 of 16 phones on, and the phones 44% full, the server was paused for 3 s. It filled those four with copies of old pages, and 60 of 60 new notes stayed unsaved.

**Cause.** The pause ended the roll call, so the absent phones' shares stopped counting. Their silence was dated from the server's start, over a day before, so they were not expected either, and no room was kept for new writes.

**Fix.** [A pause forgets nothing](../a-pause-forgets-nothing.md). Where the roll call does begin again, silence goes by each phone's last message, and repairs wait a sync period for reports, as they do after a start.

**Test.** `TestANewTermForgetsNoPhoneThatIsOffShift`, `TestAClockThatIsSetBackForgetsNoPhone`. `TestAServerCallsTheRollAgainIfAnotherLedWhileItWasFrozen` shows what must not change.

**Cost.** When two servers merge, lost copies are made again up to a sync period later.
