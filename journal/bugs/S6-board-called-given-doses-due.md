# On a very long chart, the board called given doses due

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** After 45,000 records from a pump, the board listed a one-off dose and a daily gentamicin as due. Both had been given.

**Cause.** A chart with too little room kept every order and the newest doses, and the fold was not told that doses were gone.

**Fix.** `abridge/doses.go` gives room to each order's latest dose, then to each one's last but one, and so on. If a dose that could decide anything still has none, the fold treats it as lost, so the orders that it could be under say "Ask if given".

**Test.** `TestAPumpTakesNoRoomFromOtherDrugsDoses` and `TestAnOrderWhoseDoseHadNoRoomIsNotCalledDue`.

**Cost.** A chart that is over its room has its doses' bodies read at each thinning. No other chart pays anything.
