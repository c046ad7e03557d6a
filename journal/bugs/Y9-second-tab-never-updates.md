# Y9: with two tabs open, an update left the phone on the old release

**Found by** an independent tester (a model).

**How it showed.** The tab in use restarted for its update, which handed the engine to a waiting tab of the old release. That one said "No server" for good.

**Cause.** A page took its own release to be whichever the service worker had when the page got the engine.

**Fix.** A page asks as it opens. That cannot mend pages of earlier releases, so the tab with the engine also holds a lock named for its release,
and a tab that has just restarted takes the engine back if its own release's lock is not held.

**What was rejected.** Having every tab that has waited reload makes two tabs hand the engine to and fro. Having every reloaded tab take over would lose a form that is open in the other.

**Test.** "a waiting tab … does not hold an update back", in `web/test/releases.test.js`, from 0.7.0 and from this release.
