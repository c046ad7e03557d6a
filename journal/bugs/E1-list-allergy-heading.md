# E1: a list's "Penicillin allergy: Yes" became an allergy to "Yes"

- **Found by:** an independent tester (a model).
- **How it showed:** The import exited 0, and the word penicillin was in no record. `N` was an allergy to "N".
- **Cause:** Any heading with "allerg" in it was taken for the list of substances, and then dropped.
- **Fix:** `allergies.go` reads a cell with its heading. Yes gives the substance that the heading names, or an allergy that is "not named". Other words are kept behind the heading.
- **Test:** `cells_test.go` in `service/patientlist`: `TestAnAllergysHeadingKeepsItsMeaning`.
- **Cost:** Charts that 0.5.0 imported are not mended. Importing the list again names each that lacks its allergy.
