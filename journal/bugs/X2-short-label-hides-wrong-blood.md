# X2. A short label hides wrong blood

**Found by** an independent tester (a model). A+ cells received as `WBB-014-RC` went to an O+ patient as `WBB-014`, with no hazard.

**Cause.** A unit with no receipt has no group, so the check found no clash, and that read as a pass.

**Fix.** Such a transfusion raises the hazard `unreceived`. Making both labels one donation was not tried: phones store hashes of each donation, so it needs a new kind of directory volume.

**Test.** `TestBloodWithNoReceiptIsAHazardUntilItIsChecked`.

**Cost.** A site that records no receipts has a hazard for each transfusion.

**The real bag** at first stayed in stock. The app's form now looks for the number among the units in stock, takes the one bag that fits, warns, and checks that bag (`charts.test.js`). An outside system has no form, so the bag's own fold now looks for uses of its number (`blood/otherlabels.go`). The bag then has an alert and a caution, and leaves `in_stock`, until the record is corrected or the alert acknowledged.

**The reverse** is a code added to a number that was received without one. Nothing lists the charts that begin with a number, so the bag looks under the usual codes for its product: at most seven more reads, of charts that seldom exist. Another product's code is taken for another bag. `clinic/otherlabels_test.go` has both.

**Any other code** is found at the API, which writes a `blood_label` on the number's chart before the use (`api/labels_test.go`). Moving the write itself to the bag was rejected: nobody is there to confirm it, and a retry after the bag left the stock would be another write under the same key.
A note on every coded number was rejected too, since each would make a chart for a bag that nobody has.
A use that comes from a phone, or before its receipt, is found by the summaries of blood, which list such labels under their number. The leader writes the same note at their next turn (`cases/labels.go`). Scanning every chart's key at each start was rejected, since the summaries already follow what changes.

**What failed.** At first a phone that had been closed raised the hazard for a unit whose receipt it merely lacked. It now does so only if it has the whole unit, or the server lists it.

That alone hid true hazards. A transfusion reaches a phone before the list that names its unit, so the patient's line was folded in doubt, and nothing had it folded again. `TestAppsKeepTheirWritesAndAgreeWithTheServerThroughOutages` showed it at 3 of 16 seeds. The first guess, that the doubt was too wide, was wrong: it was right, and never lifted. A unit that comes onto the list is now folded again, with its patients.
