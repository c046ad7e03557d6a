# Z4: an infusion that FHIR stopped went on running

- **Found by:** an independent tester (a model).
- **How it showed:** After `on-hold` or `stopped`, the board still listed noradrenaline as running.
- **Cause:** Every dose that was given started or continued its infusion.
- **Fix:** `withReportedChanges` adds a step for each halt or restart that a resource reports. A resource that is sent again keeps its start, so the step is dated by its period's end, or else its writing. A referral carries the halt as a dose of its own.
- **Test:** `TestAnInfusionRunsAsFHIRLastReportedIt`, `TestAnInfusionThatFHIRHaltedArrivesPaused`.
- **Not chosen, and wrong guesses:** Reading those statuses as not given: the drug did go in, and must count for allergies and intervals. Halting at every `completed`: our own export records a start so. The first version let one bag's end halt the next bag, and a referral's receiver took the halt for a repeat of its dose.
- **Cost:** None known.
