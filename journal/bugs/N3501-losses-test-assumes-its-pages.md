# `losses.test.js` assumed which pages its survivor had

**Found by** CI, where it failed by chance. An independent tester (a model) traced it. The fault was the test's. **Fixed.**

**How it showed.** Four subtests waited for "Patients in care who lack records: not known", and the report said "not known; at least 10".

**Cause.** The survivor could sync before the other phones had their shares. It was then given an old page to keep, and kept that page's index. Apart from that, a server that stands still begins a new page, which can leave a chart partly back.

**Fix.** The survivor joins once the others have synced, and the test checks that no lost page has an index. It works out the exact sentence from the charts that came back, whole or in part.
