# N3005: a later gap in the watch ended a doubt

**Found by** an independent tester (a model).

**How it showed.** A patient left the ward of a silent phone. Sixteen minutes later the Wi-Fi was off for 50 s, and the dose became plainly due.

**Cause.** The start of a silence was taken from `Knew`, which moves on with each gap.

**Fix.** It is when the phone was last heard or, if that is not known, 4 hours before `Knew`.

**Test.** `TestADoubtLastsUntilThePhoneIsHeard`.

**Cost.** After a gap, a silent phone also matters to the patients who have left its ward since it was last heard.
