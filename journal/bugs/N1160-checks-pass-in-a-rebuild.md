# N1160: in a rebuild, a recalled bag and a used wristband passed their checks

**Found by** an independent tester (a model). 0.7.0 has it for the bag. **Fixed.**

**It showed** on a phone that had been shut while the bag was recalled, and was then the first to meet a replacement. The chart said that records were being gathered, and the forms said nothing.

**Cause.** A check doubted only what the phone, or the server, knew that it lacked. A server that has heard one phone knows of nothing that it lacks. Only the form for a dose asked how the chart stood.

**Fix.** The checks of a bag, a wristband and a patient's chart all ask that. An order passed an unseen allergy in the same way. The doubt ends for a chart when the server says that it has all of that one.
With no server, a bag is also in doubt if the phone knows that it missed saved records, as a wristband already was.

**Test.** `TestNoCheckPassesInSilenceWhileRecordsAreBeingGathered`. It also requires no doubt after the rebuild, or after a restart.

**Cost.** Early in a rebuild each such form has a warning, and a dose has two.

**Not done.** A site that has gaps, or has stopped waiting for some phones, can stay so for days. Its charts say that, but forms do not warn for that alone, or every form would.
