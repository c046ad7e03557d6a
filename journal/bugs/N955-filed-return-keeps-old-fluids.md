# N955. A filed return keeps the last stay's fluids

**Found by** the judge of clinical truth, in seed 46007270. A drink was typed from paper after the patient had come back on a new wristband, and before their discharge was typed. Once staff had confirmed the return, the new stay's balance had the drink, unmarked.

**Cause.** Care in an open stay that is dated before the previous discharge goes under To sort, but fluids and results did not count as care.

**Fix.** They do for that rule (`stays.doubtStraddled`).

**Test.** `a-filed-return-keeps-old-fluids.json`, in `TestStoriesThatOnceFailed`.

**Cost.** None known.
