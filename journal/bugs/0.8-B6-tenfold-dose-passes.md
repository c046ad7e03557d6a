# B6: a tenfold dose passes at a new site

**Found by** a model using the app. **Fixed.**

No amount was built in. The formulary now has one above which a form asks. See [the design](../one-check-for-every-form.md).

**Test:** `TestTheFormularyAsksAboutATenfoldDoseAndNotAnOrdinaryOne`.
