# A5. A rebuild stopped at gaps with every phone connected

**Found by** an independent tester (a model).

**It showed** as three missing doses, in a page with one coded part and one plain.

**Cause.** A want is met from symbols or from plain copies, as the last survey chose. When the coded part was in, the wants were dropped as spent, and nothing made another survey due. The other order had the same fault.

**Fix.** A want that runs out before it is met makes a survey due, and so does each decode.

**What failed.** The first test split the page by photos, and passed on the old code: storing a photo makes a survey due.

**Test.** `TestAPlainPartComesAfterACodedOne`.

**Cost.** A few more surveys.
