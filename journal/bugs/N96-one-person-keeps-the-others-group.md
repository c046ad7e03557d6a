# N96. "It is one person" kept the rejected registration's blood group and ward

**Found by** an independent tester (a model).

**It showed** as a patient of group O- who read A+ with no alert, on another ward's board.

**Cause.** The form wrote only the name, sex and age. And the second registration counted as a change of the group, though the Register form shows no chart.

**Fix.** An arrival replaces no group, so two that differ raise `group`. The form writes the chosen ward, alias and complaint, and clears a group that only the other gave.

**Test.** `TestAnArrivalReplacesNoBloodGroup`. The form's part is shown only by the tester's script.

**Cost.** A patient who came back with another group than before has none, until it is recorded under Details.
