# N375. A discharge and a return from paper undid a later move

**Found by** an independent tester's drawn stories (a model's). A patient was moved. Hours later her earlier discharge and return were typed, each with its time. She went back to the return's ward, with no alert.

**Cause.** The discharge was held back behind every move that its author had seen, and the return behind it.

**Fix.** It is not held back if its return is dated before those moves. A move with no time, in the hour before the discharge was typed, is still taken to be from the same paper.

**Tests.** `TestADischargeAndAReturnFromPaperUndoNoLaterMove`, `TestAMoveThatIsTypedWithTheLastStaysPaperIsOfThatStay`.

**Cost.** Such stored charts change ward.
