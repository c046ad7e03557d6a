# N804: readmitting file drops see now

- **Found by:** an independent tester (a model).
- **How it showed:** A file that admitted a patient again left the new stay with no vital signs, weight or flag.
- **Cause:** Signs that an earlier stay held were not restated, and only the very last set was filed in the new stay.
- **Fix:** Each set that has some sign's last reading counts in the present stay.
- **Test:** `TestEveryStayThatAFileBeginsHasTheSendersFlag`.
- **Cost:** Those few sets are on the chart, and in exports, once for each stay. Fluids and laboratory results remain in the stay that first had them.
