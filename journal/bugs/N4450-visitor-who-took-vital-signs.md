# N4450. A dose is plainly due after a visitor who had taken vital signs gives it out of reach

**Found by** a review of the checks (a model), in simulated time with real apps. It was not shown with separate processes. **Open.**

**How it shows.** Another ward's nurse records vital signs or a note on a chart. Twenty seconds later her phone leaves reach while in use, and she records the dose that is due.
The ward's chart still has that dose as due, and its form says nothing. Had she recorded a triage, both would say to ask her.

**Cause.** `person.attendants` passes over observations, which are vital signs, notes and a form's columns. In 0.8.0 a phone that had opened the chart in its last 15 minutes counted too, which covered them.
That rule has gone. The manual says that a phone counts for patients "whose care it recorded", and excepts only one that "had only opened the chart".

**Not fixed.** To count observations is a lead, and was not tried. A ward keeps only the latest ones, and they are sent only to a chart's readers, so a server and an app could then disagree.

**Test.** `TestAVisitorWhoHasTakenVitalSignsOrWrittenANoteMustBeHeard` is expected to fail. Its control is `TestAVisitorWhoHasWrittenOnTheChartMustBeHeard`.
