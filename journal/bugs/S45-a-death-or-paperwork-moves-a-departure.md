# S45: a later death erased a transfer, and paperwork moved a discharge

Found by an independent tester (a model), reading daily reports.

**How it showed.** A patient was transferred, and died elsewhere four days later. The transfer left its day's report, he had a bed on each day between, and he counted as a death in the facility. A second discharge that only added a tick moved the outcome to the day of typing.

**Cause.** One record, the stay's last discharge or death, gave the time, the outcome and the ticks.

**Fix.** `stays.Ending` reads all the records of a departure. The earliest gives the time, unless someone who saw it states another. The last gives the outcome, and all that agree add their ticks. A death after leaving is the stay's `LaterDeath`: the patient is dead, the stay keeps its discharge, and the report lists the death as not counted. The report, the paper, FHIR and the list of patients read these.

**Tests.** `TestADepartureCountsOnceOnItsOwnDay`, `TestEachEncounterIsAsItsStayEnded`.

**Cost.** Past reports of such patients change. Taking a tick off a discharge needs a correction. If a patient who was discharged never left and then died, staff must correct the discharge; until then the death is listed and not counted.
