# An age with a unit made two people of one

**Found by** an independent tester (a model), on 0.8.0. **Fixed.**

**How it showed.** A baby of "6 months" came back as "7 months". The chart got an identity alert and no blood group, and could not be referred.

**Cause.** Registrations were compared by a reader of their own, which knew only bare numbers. It had its own idea of a sex, and of an unknown value, too.

**Fix.** They are compared by `ReadAge`, `SexOf` and `IsUnknown`, as everything else reads them.

**Test.** `TestAReturningPatientsAgeIsReadAsEverywhereElse`.

**Cost.** None.
