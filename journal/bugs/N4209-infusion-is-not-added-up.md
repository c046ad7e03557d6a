# N4209: an infusion is not added to other doses

**Found by** an independent tester (a model), in the fix of [N4200](N4200-overdose-that-passed-no-form.md). 0.8.0 has it too. **Open.**

**How it shows.** Morphine runs at nearly its daily maximum, and boluses or further syringes take the day past that. No form stops, and no hazard is raised. The infusion's form notes that it is not checked.

**Cause.** An infusion is judged by its rate and one bag, and other doses by their own sum.

**Why it is open.** No fix was tried. A new bag and a change of rate are the same kind of record, and a bag that has run out leaves none. So a sum of rate and time would often be too high, and raise needless hazards.

**Test.** `TestAnInfusionAndOtherDosesAreAddedUp` is expected to fail.
