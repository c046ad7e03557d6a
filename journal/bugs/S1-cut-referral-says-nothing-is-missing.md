# S1. A referral that was cut left a chart that said "Nothing is missing"

**Found by** two independent testers (models): one killed the server, and then only the caller, during `admit`; the other killed `phone app` while it took a file in.

**It showed** as a patient on the board with the first few of 1,206 records, and no allergy, triage or alert. The chart was `whole` and not `partial`.

**Cause.** A file is taken in by one write for each record, the arrival first and the cover last. Nothing read an arrival with no cover as unfinished.
The writes cannot be made atomic: a phone that is lost after its first batch leaves a part, whatever its own disk did.

**Fix.** The first write is now always a registration that names the file. It is the arrival, or the change of details, or else one that changes nothing. It goes before the merges, which used to be first.
The fold raises `cut_referral` on a chart that has such a registration, and no cover of that file or of a later one from its sender. So the server, every app and the board agree, with no new message.
The chart is `partial`, its sentence says so, drug forms warn, and a file that is made from it says that it lacks records. An arrival that 0.7.0 or 0.8.0 left without its cover is raised too.

Marking every write was the other choice. Phones drop old notes and vital signs, so two holders of one chart would then have disagreed. A registration is kept by all.

**Tests.** `TestAReferralThatIsCutAtAnyWriteSaysSoUntilItIsMended` cuts seven kinds of intake at every write, and mends each with the same file and with a later one.
`TestOnlyAllOfAFileEndsTheCautionOfACutOne`, `TestAChartWithPartOfAReferralGivesNoAllClear` (the API) and `TestAChartWithPartOfAReferralSaysSoOnEveryApp`.

**Cost.** A later file that changes no detail adds one empty registration to the timeline. The alert is also up, truly, for the moment that an intake takes.
