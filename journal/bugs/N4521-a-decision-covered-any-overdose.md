# N4521. A decision covered an overdose of any size

**Found by** an independent tester (a model), who tried the fix of N4360.

**How it showed.** Gentamicin came by the API a fifth over its maximum, at 60 kg, and a doctor decided the hazard. The weight was corrected to 6. The order was now twelve times over, and its hazard stayed decided.

**Cause.** The hazard's id came from its record alone, so a decision did not say what it was about.

**Fix.** The hazard names its record's worst danger, and its id ends in how many times over that is. A decision covers 15% more, as a reason does, and a hazard that it covers keeps the id that was decided.

**Test.** `TestADecisionCoversNoFarGreaterExcess`.

**Cost.** An open hazard's id changes with the weight. A decision that gives an id with no size covers any.
