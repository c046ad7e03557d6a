# D1: a mistyped number passed for another bag

- **Found by:** an independent tester (a model).
- **How it showed:** One wrong digit that landed on a bag in stock recorded A+ blood for an O- patient, with no warning.
- **Cause:** After the check failed, `UnitKeyOf` asked whether the text was a known label. That goes by the donation number alone, so the wrong character was dropped.
- **Fix:** Text that starts with a donation number must match its check character, or have none. With none it must be known, and now draws a warning before it is received or transfused, since nothing then catches a slip.
- **Test:** `TestASlipIsRefusedThoughItLandsOnAKnownBag` tries every wrong digit.
- **Cost:** A key that is copied from a screen into Transfuse takes a second press.
