# N96. "It is one person" kept the rejected registration's blood group and ward

**Found by** an independent tester (a model).

**It showed** as a patient of group O- who read A+ with no alert, on another ward's board.

**Cause.** The form wrote only the name, sex and age. And the second registration counted as a change of the group, though the Register form shows no chart.

**Fix.** An arrival replaces no group, so two that differ raise `group`. The form writes the chosen ward, and warns of a group that only the other gave.

**What failed first.** Having the form write the chosen complaint, and clear that group. A second tester showed that a patient who came back under another spelling then got the last stay's
complaint, and lost their only group. A transfusion was held to only one of two disputed groups, and a group that had been cleared was disputed.

**Tests.** `TestAnArrivalReplacesNoBloodGroup`, `TestAReturnWithAnotherGroupIsHeldToBothUnlessTheFirstWasCleared`, `web/test/identity.test.js`.

**Cost.** A patient who came back with another group than before has none, until it is recorded under Details.
