# C14: with everything written off, the heading still asked for one more phone

- **Found by:** an independent tester (a model).
- **Cause:** The heading went by `waiting_for_phones` alone, which counts the shares that lost pages lack, written off or not.
- **Fix:** It asks only while records are awaited and a phone is left to ask.
- **Test:** `web/test/losses.test.js`.
- **Cost:** None.
