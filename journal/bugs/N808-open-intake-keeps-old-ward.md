# N808: Mass casualty, left open through a change of ward, filed casualties in the old ward

**Found by** an independent tester (a model). It is another route to X7.

**Cause.** The screen was given its ward when it opened, and it stays open for one casualty after another.

**Fix.** It asks the engine for the ward at each press.

**Test.** In `web/test/casualties.test.js`.
