# Z4: an infusion that FHIR stopped went on running

- **Found by:** an independent tester (a model).
- **How it showed:** After `on-hold` or `stopped`, the board still listed noradrenaline as running.
- **Cause:** Every dose that was given started or continued its infusion.
- **Fix:** `withReportedChanges` adds a step for each halt or restart that a resource reports. A resource that is sent again keeps its start, so the step is dated by its period's end, or else its writing. A referral carries the halt as a dose of its own.
- **Test:** `TestAnInfusionRunsAsFHIRLastReportedIt`.
- **Not chosen, and wrong guesses:** Reading those statuses as not given: the drug did go in, and must count for allergies and intervals. Halting at every `completed`: our own export records a start so.
- **Cost:** None known.
