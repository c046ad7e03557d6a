# K59. The tests of the app's update were skipped, in CI too

**Found in** the project's own records.

**Cause.** They needed other programs, which nothing built.

**Fix.** `scripts/other-releases` builds 0.3.0, 0.4.0 and 0.5.0 from the history, and this tree with the next protocol. `web/test/releases.test.js` updates the app
from each, and is never skipped. `.ci/run` installs python3 and xz, and runs as root, so the other three tests run too.

**What it showed.** The test knew only updates across protocols. An app of 0.5.0 is still admitted, and waits to be restarted.

**Cost.** Four more builds of the app, side by side: about two minutes.
