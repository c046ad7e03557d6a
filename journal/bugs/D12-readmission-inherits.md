# D12: a readmission had the last stay's triage and orders

- **Found by:** an independent tester (a model).
- **How it showed:** Back with chest pain after nine days, a patient was green, with ibuprofen overdue.
- **Cause:** Only the lists cut a chart into stays. The chart and the board folded all of it as one.
- **Fix:** One `passage` for each patient says where the stays end, and every reader asks it. A discharge ends only the care on the wristbands that its author knew of, and a move that settles a dispute begins no stay: either would have stopped a present patient's orders.
- **Test:** `TestANewStayStartsAfresh`, `TestCareAtTheDoorIsPartOfTheNewStay`, `TestSettlingADisputeEndsNoOrder`.
- **Cost:** Undoing a discharge by a move now ends the orders, so the Move form warns of that.
