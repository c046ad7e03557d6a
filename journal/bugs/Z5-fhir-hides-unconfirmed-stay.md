# Z5: FHIR hid an unconfirmed stay

- **Found by:** an independent tester (a model).
- **How it showed:** A red patient under To sort was `finished`, and gone home.
- **Cause:** An `Encounter` went by the discharge alone.
- **Fix:** It is `unknown`, with no end, while the boards still have the patient. Any unconfirmed stay has an extension. A wristband that may be on two people is likewise not finished until staff have looked.
- **Test:** `TestFHIRTellsAnUnconfirmedStayFromOneThatEnded`.
- **Not chosen, and wrong guesses:** The extension alone, which most readers ignore.
- **Cost:** None known.
