# N805: declined order is due on return

- **Found by:** an independent tester (a model).
- **How it showed:** Enoxaparin that the other site had declined for a brain bleed was plainly due on the patient's return.
- **Cause:** A refusal is an acknowledgement, and none of those travelled.
- **Fix:** A refusal travels as the end of its course, with only the drug and the reason.
- **Test:** `TestAnOrderThatAnotherSiteEndedOrChangedIsRaised`.
- **Cost:** One more line in a file.
