# N37. "Allergies (free text)" was taken for a note

**Found by** an independent tester (a model).

**It showed** as a chart with no allergy, from a list that 0.5.0 read rightly. "Non-drug allergies" did the same. The fix of E1 had caused it.

**Cause.** The pattern for headings that deny an allergy, as "Allergy-free" does, was too wide.

**Fix.** "Free" must end the heading, and "non-drug" denies nothing.

**Test.** `TestAnAllergysHeadingKeepsItsMeaning`.

**Cost.** None.
