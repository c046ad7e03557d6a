# The early board dropped a patient's alert of incompatible blood

**Found by** an independent tester (a model), comparing early answers with final ones.

**It showed** as `"alerts":[]` on an early row whose final one had "Not compatible: the unit is A+ and the patient is O-". Any alert that rests on a used unit was dropped.

**Cause.** The board shared the early list's reader, which gives no unit that the snapshot lacks. And a fold waited only for its own chains.

**Fix.** An early fold reads every chart that it asks for, and its answer waits for any of which it had too little. So that it seldom waits, a snapshot also has the units of its patients. The early list still passes those over.
To carry only the units with an open alert would not do: a blood group or a merge that is recorded after the snapshot gives others an alert.

**Two more, from drawn histories.**

- The early report lacked a dose that was given after a discharge, under "Care that is yet to be sorted". A snapshot now has the records that leave a stay in doubt. Of a merged or split chart it has all but the older vital signs, since the discharge may be on the other chart.
- The first list can lack the second wristband of a patient who has come back since the snapshot. That is not changed: only the old pages name the merge. The wristband that was written on is listed as being gathered, so no dose is due under either, and the board waits.
  To call the list partial until then would let any patient who comes back hold up every other.

**Tests.** `TestTheEarlyBoardHasAPatientsAlertOfWrongBlood`, `TestEarlyAnswersAreTheFinalOnes` (with `-early-stories 60` it draws more).

**Cost.** In a drill of 1.2 million events with 24 phones, the snapshot had every unit that the board read, so no fold waited. The units were about a fifth of the early fold's CPU.
One run of each build, on a loaded machine: care was back in 11.6 s where it had been 10.4, and the site settled in 21.3 s where it had been 19.2. In neither build did the early fold end before the rebuild did.
