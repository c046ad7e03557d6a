# N803: referral turns doubt into due

- **Found by:** an independent tester (a model).
- **How it showed:** An order that was Ask if given at the sender was plainly due at the receiver, from a file that said it was complete.
- **Cause:** An offer had no field for doubt. A discharge also hid the doubt, since nothing is due under a lapsed order.
- **Fix:** The sender folds its drugs as if the stay went on. The receiver reads the doubt from the cover, so it reaches orders that were continued before, or typed again. The dose form warns of it, and of a wrong clock. An outage casts no doubt on a dose that was over two hours off.
- **Test:** `TestTheSendersDoubtOfADoseTravels`, `TestADoseEndsTheSendersDoubt`.
- **Cost:** `unknown_why` has the new value `referred`. Making a file folds the chart twice.
