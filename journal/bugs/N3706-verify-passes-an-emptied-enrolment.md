# N3706. `verify` and `phone handover` passed a half-copied enrolment

**Found by** an independent tester (a model), with a copy of a laptop's folder that had only the key files of its second enrolment.

**It showed** as both commands exiting 0 without an unsent allergy. `phone export` refused the laptop altogether, as a phone of another site.

**Cause.** Such a folder was just like that of a store which has never joined a site, and those are passed over.

**Fix.** A phone's store has a manifest from the moment that it is made, before its keys. A reader that finds a key and no manifest reports damage. An erasure leaves a blank manifest until the keys have gone.
A rescue takes an enrolment that has lost its identity to be of its own site, says that writes may be missing, and passes over the device's other sites.

**Test.** `TestAnEnrolmentThatHasOnlyItsKeysIsNotTakenForABlankOne`.

**Cost.** One more sync when a store is made. A blank store that 0.8.0 or earlier left is reported as a stopped copy until it is opened again, or deleted.

**Later.** A copy that had no file at all of an enrolment still showed nothing, and a tester (a model) found that a copy in order of name stops just there. Each later enrolment now leaves an empty file in its device's folder, which sorts first. The same test shows it.
