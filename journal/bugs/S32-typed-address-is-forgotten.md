# A typed address was forgotten if the app restarted just after it first connected

**Found by** an independent tester (a model), from a failure of `care.test.js` by chance. **Fixed.**

**How it showed.** A replacement at a new address had the phone's records, the app was reloaded, and it never connected again.

**Cause.** The address was kept only in memory, on the belief that a server which admits a phone gives it its addresses. It does so only once its term is open, which is 1.5 s or more after it begins to fetch history.

**Fix.** The phone stores the last address that its user gave. The browser test is unchanged. Making it wait until the phone was heard would have hidden the fault.

**Test.** `TestATypedAddressOutlastsARestart`.

**Cost.** A phone with no server tries that one address too, until it is given another.
