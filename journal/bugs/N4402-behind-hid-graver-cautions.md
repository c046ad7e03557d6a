# N4402. In an outage, "behind on one chart" stayed on and hid graver cautions

**Found by** an independent tester (a model), as a lead.

**It showed** once a patient was moved in from another ward with no server. The board said that a patient or an allergy might be missing until a server came, and no longer said which phones were unheard, or that the phone reached nobody.

**Cause.** A summary counted as behind until a server had sent the rest, though it had every allergy. And that sentence took the place of all others, which suits only a lag of seconds.

**Fix.** With no server, a patient's summary that is up to date is not counted. The chart still says that it is only a summary. A chart that is truly behind adds its sentence to the others.

**Tests.** `TestAPatientWhoMovesInDuringAnOutageLeavesTheBoardCalm`, `TestBeingBehindOnAChartHidesNoOtherCautionOfAnOutage`.

**Cost.** The banner can have two sentences more.
