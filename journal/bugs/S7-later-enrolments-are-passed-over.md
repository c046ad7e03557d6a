# S7. Rescue and handover passed over a laptop's later enrolments

**Found by** two independent testers (models): one joined a trial and then the real site, and the other joined one site twice.

**It showed** as a `phone export` and a `phone handover` that exited 0 without the laptop's unsent allergy.

**Cause.** The app keeps each later enrolment under `sites/`. The commands opened only the first.

**Fix.** `folder.Enrolments` lists them, for `phone export`, `phone handover` and `verify`.
A rescue takes every enrolment in the site that the kit or the other phones are of, and names those that it passes over. If two sites fit equally, it refuses, and lists the folders to choose from.
A handover cannot know which site will get it, so its file has every enrolment, each sealed for its own site, and an end mark. A server takes those that are its own.

**Tests.** `TestARescueReadsEveryEnrolmentThatADeviceHasInTheSite`, `TestALaptopsFileHasEveryEnrolmentAndEachSiteTakesItsOwn`, `TestAFileOfSeveralEnrolmentsThatIsCutAtAnyByteSaysSo`.

**Cost.** Such a file has a new form, which 0.8.0 cannot read. It shows a server the public key of any other site that the laptop has joined. The file of a phone with one enrolment is as it was.
