# A retiring phone erased a dose that awaited review

**Found by.** An independent tester (a model).

**How it showed.** A phone was made a reader's while it had an unsent dose. The nurse acknowledged the notice, the phone retired, and the dose died with the server.

**Cause.** The outbox had one state, refused, for three things: held, rejected and malformed. Only one function knew the difference, by an English sentence.

**Fix.** `phone.Verdict` is derived in one place, from that reason and the roster's rejections, so nothing stored changes. Only a final verdict can be dismissed, and a dismissal that 0.7.0 stored for a held write is ignored. Each verdict has its own sentence, and a held write's has no button.

**Test.** `TestAHeldWriteKeepsAPhoneFromRetiringUntilItIsAccepted`.

**Cost.** The notice stays until an operator decides. A held write is still not copied to other phones, since holders take nothing from a phone that may not write. It is on its author and the server.
