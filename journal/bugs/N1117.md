# N1117: a continued order fell due later than at its sender

**Found by** the judge of drawn referrals, on seed 6005326: one story in about 40,000.

**How it showed.** A patient has three orders for insulin at once, and goes to and fro between two sites. One that has had no dose is
continued for a second time. It was due at the sender, and 934 minutes later at the receiver.

**Cause.** The sender had guessed that a dose was this course's, and said so in one file. Its next file named no last dose, since it had
learnt better. The receiver read an empty `last` as no news, and kept the guess.

**Fix.** The newest offer's `last` holds, even if it is empty.

**Test.** The seed is among those of `TestDrawnJourneysCarryOrdersAndVitalSigns`. It failed before.
