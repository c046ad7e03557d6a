# N280. A phone with records of a term whose opening is lost does not erase itself

**Found by** the simulator, seed 26000210. It was listed under [N132](N132-too-few-void-shares-at-the-close.md). **Open.**

**It shows** as a phone that stays "Not erased yet". Nothing is lost. It takes a term whose opening is damaged on every phone and server that had it.

**Cause.** The opening has the key that checks the term's seals. Without it no server takes those runs, and no archive can have them. The phone may have the only copy, so it is right not to erase them. It cannot hand them over.

**Not built.** To hold them for review. Acceptance would stamp them after the care that replaced them, and the closing's files would show an old triage or bed as current. To leave them unchecked on the server's disk would turn records that a phone can read into ones that nothing reads.

**Test.** `TestAPhoneWithRecordsOfATermWithNoOpeningErasesItselfAtTheClose`, which is expected to fail. The simulator excuses a phone that has such bodies, and that test turns the excuse off.
