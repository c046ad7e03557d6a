# K42. A stolen server kept some powers after its revocation

**Found by** the project's own records.

**It showed** when a phone carried a run that the thief had sealed afresh, for positions that were valid, and was the first to reach a blank server. The history then kept the forged body, though three phones had the true one.

**Cause.** A revocation names positions, and not their content. A server kept the first run that it got.

**Fix.** After a revocation, a server that has finished its rebuild puts each such page's fingerprint and seals on the roster (`review/voucher.go`). A later server compares each page with that once it has all of it. If they differ it records a forgery. Servers and phones then exclude that page's other seals, the finder's own among them, so the true page is fetched and the carrier is given it.

**A first design failed.** It excluded every seal that was not vouched for, at once. Honest phones that had been away hold other seals: the small runs that a page was made from. Where those were all that was left, safe records went to review and not to the chart. `TestTheValidStartOfAnExcludedPageIsSalvaged` and the simulator's seeds 9101686 and 9102256 showed that. Now nothing changes until there is proof.

**A limit of promise 7.** A forged part of a page is believed until the rest of that page comes, and the site has gaps meanwhile. Nothing can vouch for what the revoking server lacked, or took in forged. A rescue with no kit heeded a recorded forgery, and did not look for one until [N4252](N4252-rescue-believes-a-forged-page.md). `TestAForgedPartOfAPageIsDeclaredUncheckedAndGoesOnceTheRestComes` holds the server to that limit. It replaces a test that asked for the part to be hidden.

**A second attempt** excluded only those of the revoked key's seals that were not vouched for and did not span the page. That test then passed. But the two saved entries of an honest phone that had been away
went to review and left its chart empty, and seed 9101686 lost a write from the history again. A phone's small run and a thief's are both that key's seal on part of a page, and a fingerprint of the whole page cannot tell them apart.
Only a hash of every entry could, which at 8 bytes each is 10 MB on every phone after a mission of 1.3 million.

**What the server now says.** `except` counts the entries of an incomplete page that are under any seal that was not vouched for (`TestAPartOfAPageThatCannotBeCheckedIsAnExceptionUntilTheRestComes`).

**No fix is possible** for its certificates, short of a new kit: a browser that has installed the site's authority asks nobody about revocations on a network with no internet. The app still refuses a server whose revocation it knows.

**Nor for an archive's checker.** It has two files. A thief who writes both leaves the revocation out, and they are then what that server could have written the day before it was stolen. Both checkers now name the signer, and say that they cannot tell.

**Tests.** `TestARevokedServerCannotSealOtherContentForValidPositions` (five ways to cut the forgery), `TestVouchingTakesNothingFromASiteWithNoForgery`.

**Cost.** About 70 bytes of roster for each page, and 15 for each photo, once. A forgery costs one reload of the server. A seal is named by 64 bits.
