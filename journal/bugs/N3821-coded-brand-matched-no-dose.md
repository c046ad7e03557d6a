# N3821: an order of a coded brand took no dose of either name

**Found by** an independent tester (a model).

**How it showed.** "Taxim", coded cefotaxime, was in doubt after each dose of "Taxim" or of "cefotaxime" that named no order. So was a typed order after a coded dose.

**Cause.** N3038's fix put the coding in the name, and the name is the key that doses are filed by. "Taxim (cefotaxime)" was a third drug.

**Fix.** A record with both names joins them for its chart (`drugs/aliases.go`). A key from the words alone would miss "cefotaxime", and one from the coding alone
would miss "Taxim". Words that are coded as different drugs join nothing, nor does a class, a mixture's part, or a corrected record.

**Tests.** `TestACodedDrugIsOneDrugByEitherName`. `TestDrugsThatShareOnlyWordsOrACodedClassStayApart` guards against joining too much.

**Cost.** One more pass over the orders and doses in each fold. A chart joins the names of its first 64 coded drugs, and staff are asked about the doses of any others.
