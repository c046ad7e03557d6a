# Z2: an import joined two sites' bags

- **Found by:** an independent tester (a model).
- **How it showed:** Each site had a WBB-001-RC. After an import, a good bag left the stock and a patient had a false hazard.
- **Cause:** The import compared only wristbands.
- **Fix:** It compares every name that a site makes up for itself, by the same rule.
- **Test:** `TestAnImportDoesNotJoinTwoSitesBagsOfOneLabel`.
- **Not chosen, and wrong guesses:** Refusing a shared ISBT 128 label too. That is one bag, sent from site to site.
- **Cost:** `--same-patients` covers bags too, so the refusal lists both.
