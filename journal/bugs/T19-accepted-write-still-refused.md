# An accepted dose still said "Record it again"

**Found by.** An independent tester (a model).

**How it showed.** After `review accept`, the author's connected app kept the label and the notice until it restarted.

**Cause.** Only a write that is sent gets a receipt, and a held one was sent again only at a welcome.

**Fix.** The engine offers a held write again as soon as its roster shows the acceptance. It does not do so on a mere change of role, which would stamp a write that a clinician may be about to reject.

**Test.** `TestAnAcceptedWriteIsSavedWithNoRestart`.

**Cost.** The write crosses the air once more.
