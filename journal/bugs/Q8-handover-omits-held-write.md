# A handover file left out a held dose

**Found by.** An independent tester (a model).

**How it showed.** A replacement waited for a held dose. Its author sent a file, which had "nothing that this server lacks".

**Cause.** `putOutbox` skipped every refused write, as did a rescue's `bundle.Of`.

**Fix.** Both skip only final verdicts (see Q3). Neither bypasses review: the server and the rescue each ask the roster whether the role forbids the write. The rescue now also asks whether it was rejected, which it had not done.

**Test.** `TestRescueAndHandoverFilesHaveAHeldWrite`.

**Cost.** None known.
