# N4450. A dose is plainly due after a visitor who had taken vital signs gives it out of reach

**Found by** a review of the checks (a model), in simulated time with real apps. It was not shown with separate processes.

**How it shows.** Another ward's nurse records vital signs or a note on a chart. Twenty seconds later her phone leaves reach while in use, and she records the dose that is due.
The ward's chart still has that dose as due, and its form says nothing. Had she recorded a triage, both would say to ask her.

**Cause.** `person.attendants` passed over observations, which are vital signs, notes and a form's columns. In 0.8.0 a phone that had opened the chart in its last 15 minutes counted too, which covered them.
That rule has gone. The manual said that a phone counts for patients "whose care it recorded", and excepted only one that "had only opened the chart".

**Fix.** A patient's attendants include whoever made an observation. A board's line takes the author of each without a fold. An app that trims a chart, and a server that abridges one, keep each of its last 48 phones' last record.
With no server, a dose's form learns of those phones only as the chart's observations come. It then asks its hub about them, and waits for the answer.

**What failed.** The first version had a form call every observer, and begin again when it learnt of one. In the air's budget, with 180 phones and no server, calls rose from 11.8 points to 15.7, and broke their share.
To call only the latest still took 14.1. So a form calls the latest only with a server, where the difference could not be measured. What that leaves is [N4560](N4560-observers-with-no-server.md).

**Cost.** A visitor whose battery goes flat within 4 hours of taking vital signs puts that patient's doses in doubt. The drill's judge of false doubt now allows that too.

**Tests.** `TestAVisitorWhoHasTakenVitalSignsOrWrittenANoteMustBeHeard` and `TestAFormCallsTheVisitorWhoLastTookVitalSigns`. Their controls are `TestAVisitorWhoPutsHerPhoneAwayLeavesNoDoubt` and `TestAVisitorWhoIsInReachDrawsNoWarning`.
