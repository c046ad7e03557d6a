# N721: ordinary words raised needless flags and warnings

**Found by** an independent tester (a model). The fixes of X8, X10 and X14 caused it.

**How it showed.** A refill of `<2` and a temperature "not taken" flagged the patient as having an unread sign. "Penicillin (as a child)", "morphine PCA" and "paracetamol suppository" stopped the form.

**Cause.** A check now passes only if it has accounted for every word, and its vocabulary lacked these.

**Fix.** They are in the tables of signs, forms and remarks. The field for oxygen says to type 0 on air. An unknown word still warns, since it could be a second drug.

**Tests.** Rows in `drugs/checks_test.go` and `earlywarning/reading_test.go`.
