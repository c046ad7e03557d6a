# R7: a revoked server can replace a browser's app (closed as far as a browser allows)

**Found by** a review of the project's records, and since confirmed in Chromium.

**How it shows.** A phone has heard that its first server is revoked, and refuses that server's signed list of files. The server comes back at the address that the app was installed from, with a changed page in its program.
The phone opens that page at its next start, with no server in reach. Such a page has the origin's databases and their keys, as `web/test/stored.js` shows.
The first kit makes the same certificates after a change of kit, so it can do the same.

**Cause.** There were two ways to an update. The page's checks the roster. The other was the browser's own: it fetches the worker's script, whose `install` kept whatever release was written at its head.

**What was fixed.** A worker brings only a phone's first release, or replaces one that has lost files. That stops a revoked server which runs another release. It does not stop a thief, who can change one line of the worker.

**What a browser does not allow.** The first was tried here. The others are from the Service Workers specification and the same-origin policy, and were not.

1. A worker cannot see, check or refuse its successor. The browser fetches the script past it, and runs the new `install` at once, with all of the origin's storage.
2. `register` takes no hash or key. With `updateViaCache: "all"` and a long `max-age`, the browser still goes to the network after 24 hours.
3. A page cannot pin a certificate, see which one was used, or end the browser's trust in an authority.
4. A forced reload, and any page of the origin that the worker does not serve, come from the network, and have the same storage.

**The second fix.** So only the end of the browser's trust closes it, and there was no way to end that: every kit had the same authority. Now each kit has its own, for which the one before vouches.
A browser with the old certificate goes on working. One with only the new refuses every server of an earlier kit. [The design](../later-authorities.md) has the options.

**What is left.** A browser that keeps the old certificate. A key that needs the PIN would not help, since the false page can ask for the PIN. The Android app and `phone app` carry their own screens, and are not affected.

**Tests.** `web/test/falseapp.test.js` plays both fixes in Chromium, the second through two changes of kit. Each was seen to fail without its fix. Its part with the old certificate is the control: the thief must succeed there. That is a limit of promise 7.
`TestAKitsAuthorityAdmitsTheServersOfLaterKitsAndOfNoEarlierOne` crosses 13 kits, and `TestTheNewKitsCertificateIsGivenOnlyOnceTheChangeIsFinished` runs real servers.

**A wrong guess.** The first run found no hole. The revoked server was only holding back updates while it waited for its phones.

**Cost.** An app that is whole, but too broken to start, no longer mends itself. The release that follows such a one must keep itself in `install` again.

**What the partial fix broke.** An update of the same protocol then came only at the page's next question, up to four minutes later, and `releases.test.js` failed.
The page now asks within 5 s of the browser's finding a new worker. The test is unchanged.
