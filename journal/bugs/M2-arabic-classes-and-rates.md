# M2. English in Arabic warnings, and a refused rate

**Found by** an independent tester (a model). A warning named a drug's class in English, and a rate with the Arabic for "per hour" was refused.

**Cause.** The class came straight from the table. The form knew only a stroke and "per", so French, Spanish and Ukrainian were refused too.

**Fix.** The built-in classes are terms in each language. A site's own class is shown as it was written. A rate may have a unit of time in any of the five.

**Test.** `charts.test.js`. A model wrote the translations.
