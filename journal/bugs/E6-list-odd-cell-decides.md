# E6: one odd cell decided how a list's others were read

- **Found by:** an independent tester (a model).
- **How it showed:** One `H` made every `M` female. `12/40/1985` made a list month-first.
- **Cause:** Any one cell counted as proof, whatever the heading, and whether or not it was a date.
- **Fix:** `M` is a woman only under Sexo. Only a date that can be read is a witness. One witness decides for at most one cell, and a doubtful cell is refused.
- **Test:** `cells_test.go` in `service/patientlist`: `TestOneOddCellDoesNotDecideHowOthersAreRead`.
- **What failed on the way:** Reading `M` as male under any other heading would have turned a Spanish list's women into men, so it is refused beside `H` unless a woman is written too.
- **Cost:** A list with one date that proves the order, and several that do not, now needs `--dates`.
