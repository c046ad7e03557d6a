# D20: two receipts disagreed on the expiry, and nothing said so

- **Found by:** an independent tester (a model).
- **How it showed:** Two phones received one unit with no server. The later receipt hid the other's expired date, or its product.
- **Cause:** Only the group of concurrent receipts was compared.
- **Fix:** The `receipt` alert. Until a receipt knows of both, the unit has the earlier expiry and both products, and `mismatch` tries each. A year such as 0027 is refused by the forms, and not understood by the fold.
- **Test:** `TestReceiptsThatDisagreeAreRaisedUntilOneKnowsOfBoth`, `TestAnExpiryInTheYear27IsNotUnderstood`.
- **Cost:** One more kind of alert.
