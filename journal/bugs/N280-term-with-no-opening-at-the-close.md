# N280. A phone with records of a term whose opening is lost does not erase itself

**Found by** the simulator, seed 26000210. It was listed under [N132](N132-too-few-void-shares-at-the-close.md). **Fixed.**

**It shows** as a phone that stays "Not erased yet". Nothing is lost. It takes a term whose opening is damaged on every phone and server that had it.

**Cause.** The opening has the key that checks the term's seals. Without it no server takes those runs, and no archive can have them. The phone may have the only copy, so it is right not to erase them. It cannot hand them over.

**Fix.** A retiring phone treats such runs as it does those that a revocation excludes, and a closing retires every phone. The server holds their events for review. Once the operator has accepted them and they are safe, or archived, the phone is released. A plain retirement had the same wait, which nobody had reported.

**Options that lost.** To leave the runs unchecked on the server's disk would turn records that a phone can read into ones that nothing reads. To store each opening twice on a phone would make the case rarer, and leave it.
Review had been rejected before, because an accepted event is stamped after the care that replaced it. That is so of every accepted event, and is no reason to keep a phone for ever.

**Cost.** No seal vouches for these events. A retiring phone whose program has been altered could offer events in any author's name. They reach no chart unless an operator accepts them.
An index with no bodies is not stored, since a server believes its own disk. Its positions stay listed as a gap.

**Tests.** `TestARetiringPhoneHandsOverRecordsOfALostTermThroughReview`, and the story `closing-with-records-of-a-term-with-no-opening` with 40 seeds. The simulator has lost its excuse for such phones.
