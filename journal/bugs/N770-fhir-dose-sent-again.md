# N770: a FHIR dose that is sent again counts as another

- **Found by:** reading, while Z4 was fixed.
- **How it showed:** A `MedicationAdministration` is sent again under its id as `entered-in-error`. The dose still counts as given, with no alert. By reading, one that goes from `in-progress` to `completed` counts twice.
- **Cause:** Nothing joins the versions of a dose, as `replaceVersions` does those of an order.
- **Fix:** An alert names both versions, until staff correct the first. Striking it unasked would make a given dose due again whenever two systems share an id. A resource that goes from `in-progress` to `completed` still counts twice towards a daily maximum.
- **Test:** `TestADoseThatFHIRSendsAgainAsAnErrorIsRaisedUntilItIsCorrected`.
- **Not chosen, and wrong guesses:** Dropping the earlier version in the drug list. Exports and referrals go by what is struck, and would then disagree with the chart. It belongs in `History.Struck`, and must not let a program that reuses one id strike doses that were given. Neither was built.
- **Cost:** None known.
