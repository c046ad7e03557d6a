# W10: retyped registration

- **Found by:** an independent tester (a model).
- **How it showed:** A struck and retyped registration made a second chart.
- **Cause:** Origins held the stay's id, which changed.
- **Fix:** Charts are matched by originals, and a correction of one counts as sharing it. [The design](../referrals-as-states.md) has what else was tried.
- **Test:** `TestARetypedRegistrationIsTheSamePatient`, which fails on 0.7.0.
- **Cost:** None known.
