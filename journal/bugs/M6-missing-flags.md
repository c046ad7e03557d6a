# M6: three patients with no flag

An independent tester (a model) found it on 0.7.0. A failing patient under To sort had none. An SpO₂ alone cleared one while the chart still showed 6 L of oxygen. A child at 41 °C had none.

**Cause.** A discharge ended every flag. Each SpO₂ with no oxygen beside it was taken for room air. The national PEWS gives no points for temperature.

**Fix.** Signs under To sort are scored, without those of the ended stay. Oxygen counts until it is recorded as 0; the cost is that a nurse must type that 0, and the flag shows the old reading's time to prompt it. The third is the published score working as designed, and an adult at 41 °C has no flag by that alone either. A rule for sepsis would be a new clinical feature, so the clinical rules now state the fact.

**Test.** `TestAPatientUnderToSortIsFlaggedOnlyBySignsSinceTheDischarge` and `TestAFlagRestsOnTheLatestReadingOfEachSign`.
