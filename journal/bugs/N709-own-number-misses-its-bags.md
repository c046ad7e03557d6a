# N709: a site's own donation number missed its bags

- **Found by:** an independent tester (a model).
- **How it showed:** `records?donation=WBB-015` found nothing of WBB-015-RC, so a recall looked clear.
- **Cause:** Only an ISBT 128 label is split into a number and a product.
- **Fix:** For a site's own label, `records` and `blood` fold every label that is the number, or the number and a product.
- **Test:** `TestASitesOwnNumberFindsEveryoneWhoWasGivenItsBags`, `TestASitesOwnNumberFindsItsProducts`.
- **Not chosen, and wrong guesses:** Making those labels kin. That changes stored indexes, and a wrong guess at a site's numbering would join two bags. In a search it only adds a row, which names its bag.
- **Cost:** Such a search reads the names of all charts.
