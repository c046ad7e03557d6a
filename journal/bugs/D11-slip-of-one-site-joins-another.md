# D11. The real site's slip left a phone in the practice site, under the real site's name

**Found by** an independent tester (a model).

**It showed** when a join timed out and went through later, unseen, and the same screen was given another site's slip. Records went to the first site.

**Cause.** The store was labelled from whichever slip came last, and `App.Join` took "already enrolled" for success at any site.

**Fix.** A store that has asked to join one site is never used for another: that slip is joined in a new store. At each start the label is checked
against the engine's own site, so a phone that 0.5.0 left like this loses the false name, and says so.

**Tests.** The last of `web/test/sites.test.js`, and `TestAPhoneOfOneSiteHasNotJoinedAnother`.

**Cost.** A site whose join never finished stays in the list under Sites.
