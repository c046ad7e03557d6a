# N3820: a FHIR order that listed its diluent was never due

**Found by** an independent tester (a model).

**How it showed.** Ceftriaxone with the ingredients ceftriaxone and sodium chloride was "not understood", with an alert. So was enoxaparin coded "Heparin group".

**Cause.** N3038's fix took each ingredient, and each coding with a drug's name in it, for a name of the whole drug.

**Fix.** The ingredients are one mixture. The active ones must agree with the words, and an inactive one joins the name only if an allergy check could need it.
A diluent beside the drug adds nothing. Nor does the name of the drug's own group.

**Tests.** `TestADiluentOrAGroupIsNoOtherDrug`.

**Cost.** A `Medication` that lists only its diluent, and does not mark it inactive, is still not understood.
