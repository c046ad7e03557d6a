# N4526. A request that followed a move back was on no worklist

**Found by** an independent tester (a model).

**How it showed.** A discharged patient came back by a `move` alone, and a crossmatch was requested with no `stay`. The patient was on the board, and the request was in the stay that had ended.

**Cause.** A record that does not need the patient to be here went to the last stay unless an arrival came before it. A move opens a stay, but is no arrival until staff have sorted it.

**Fix.** What follows such a move goes with it. If staff file the move as paperwork, both go back.

**Test.** `TestARequestAfterAMoveBackIsInTheStayThatTheMoveOpens`.

**Cost.** On a stored chart, such records move to the later stay.
