# One harmless new term hid that a replacement had missed a dose

**Found by** an independent tester (a model), who was trying the fix for [S27](S27-new-term-makes-doses-late.md). That fix caused it. **Fixed.**

**How it showed.** An allergy and morphine were saved, the server paused, and paracetamol was ordered. A replacement that lacked all three then took another dose. When they came back, the allergy and the morphine were not "Arrived late".

**Cause.** A record was held only against the next term's first order or dose. That was now excused, since its server had held the record, and no later term was looked at.

**Fix.** The search goes on through later terms, until an author had seen the record. Going through every term regardless would have raised new alerts on stored charts, whose terms do not say what their servers held.

**Test.** `TestADoseAfterAHarmlessTermDoesNotHideWhatABlankServerMissed`.
