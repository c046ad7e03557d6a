# N1016: what holders kept for a rival kit never came back

**Found by** an independent tester (a model). 0.7.0 has it.

**How it showed.** The kit was changed twice, apart. None of 3 allergies that the losing side had saved on holders came for review. Typing the chosen code also ended their rescue without that kit.

**Cause.** They were encrypted under the losing kit's key, which the chosen kit lacks. Each phone had a share of it, and its next deal of keys replaced that.

**Fix.** A phone sets aside any share that a deal lacks. A rescue uses those. The phone also offers them to its server, which puts the key together from three, stores it, and asks the holders again.

**A danger that was avoided.** A phone can have a new kit's keys before it refuses the old kit. A thief's server could deal it the old keys, and be offered the new shares.
So a phone offers a share only if it follows a kit of that number or a later one.

**Test.** `TestWhatHoldersKeptForARivalKitComesForReviewAndCanStillBeRescued`.

**Limits.** With under three of that side's phones, or where 0.7.0 has already replaced their shares, only `phone export --kit` with the losing kit opens the copies.
If the losing side changed its kit more often than the other, the later copies need a rescue.

**Cost.** One kind of message, which other sites never send.
