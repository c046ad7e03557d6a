# W7: infusions arrive alike

- **Found by:** an independent tester (a model).
- **How it showed:** Running, paused and unstarted insulin were offered in the same words.
- **Cause:** An infusion's starts and pauses were left out.
- **Fix:** They travel, and the offer says how it stood. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAnInfusionArrivesAsItWas`, which fails on 0.7.0.
- **Cost:** A continued infusion shows as running without a new record of its start.
