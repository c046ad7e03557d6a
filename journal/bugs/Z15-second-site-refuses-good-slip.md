# Z15: a second site's slip was refused while the first site's server was on

**Found by** an independent tester (a model).

**Cause.** The app also dials the address that it was installed from. The first site's server answered there, and any refusal ended the join.
For the same reason, a phone that had joined the second site said that it was refused whenever its own server was down.

**Fix.** Another site's server counts as a refusal only at an address where this site's should be: one from the slip or the roster, or one that was typed or discovered (`Host.hungUp`).

**What was rejected.** Never counting it would leave a slip for a site that is gone, or a replacement with the wrong kit, waiting with no reason given.

**Test.** "a second site can be joined while the first site's server is on", in `web/test/sites.test.js`.
