# N835: a holder never learned that its accepted writes were saved

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it showed.** A phone that had been made a holder had writes accepted while it was off, and the server restarted. It called them held for review for ever, and could not retire.

**Cause.** A holder cannot read the index in a receipt. It was sent ids and positions instead only if its writes were safe and in the open term. Those of an earlier term never are.

**Fix.** Every receipt to a holder is followed by the ids and positions. It goes at the same moment as an ordinary receipt, so the rules about naming earlier entries first still hold. A holder no longer needs a second connection to learn of a fresh stamp either.

**Test.** `TestAHolderLearnsOfAWriteThatWasAcceptedInAnEarlierTerm`.

**Cost.** One small message for each receipt to a holder, which has writes only from before its change of role.
