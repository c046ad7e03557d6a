# X23: "Aucune" was an allergy

An independent tester (a model) found it on 0.7.0. So were the app's own translations of "No known drug allergies".

**Cause.** Denials were listed only in English.

**Fix.** They are listed in all five languages.

**Test.** `TestADenialIsUnderstoodInEachOfTheAppsLanguages` reads the translations, so a new wording cannot drift from the list.
