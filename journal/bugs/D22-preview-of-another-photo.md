# D22. The preview showed one picture, and another was saved

**Found by** an independent tester (a model), who chose a very large picture and at once a small one.

**Cause.** The last picture to be chosen was recorded, and the last to finish shrinking was shown.

**Fix.** Only the last to be chosen is shown. None can be chosen once Record has been pressed.

**Test.** The last step of `web/test/presses.test.js`.
