# W3: returned patient gets second chart

- **Found by:** an independent tester (a model).
- **How it showed:** A patient with a suffix was sent back, and got a second chart. Merging the two doubled her doses.
- **Cause:** Only the file's own wristband was searched, and copies were compared only with copies.
- **Fix:** Every wristband that she has had is searched, with and without marks. A copy on the same chart as its original is struck. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestAPatientWithASuffixGoesHomeToTheirOwnChart`, which fails on 0.7.0.
- **Cost:** More charts are read for each file.
