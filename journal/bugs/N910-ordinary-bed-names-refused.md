# N910: ordinary names of beds were refused

**Found by** an independent tester (a model). The fix of Z9 caused it.

**How it showed.** "1 left", "12 ter" and "Bed 1 (O2)" were refused.

**Cause.** Any word after a number, or any bracket, was taken for a remark on a range.

**Fix.** The usual words for a side are known, and one bed may have a remark. Another word is still refused, since "20 men" is no bed.

**Test.** `TestBedsAreReadAsTheyWereMeant`.
