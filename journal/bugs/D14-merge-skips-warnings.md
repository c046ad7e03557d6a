# D14: a merge raised nothing that the forms would have warned of

- **Found by:** an independent tester (a model).
- **How it showed:** Two equal morphine orders were both open, and amoxicillin was due beside the other chart's penicillin allergy.
- **Cause:** Those checks were made only when Record was pressed, against one chart.
- **Fix:** The `duplicate` and `allergy` alerts, for any two records whose authors had not seen each other's. That covers two phones with no server too. A dose that came too soon after the other chart's raises `dose`.
- **Test:** `TestAMergeRaisesWhatWouldHaveBeenWarnedOf`, `TestADoseThatAnUnseenAllergyForbadeIsRaised`.
- **Cost:** An outside system sees no phone's records, so its orders can raise these needlessly.
