# N954. A ward's phones miss a patient whom it is treating

**Found by** the judge of clinical truth, in seed 43007474. A discharged patient was under To sort in one ward. Another ward then ordered a drug. The server's board had the patient in both, but the second ward's other phones did not.

**Cause.** The list that tells phones which charts to follow is not worked out again for a routine record, such as an order. Under To sort, such a record adds its ward.

**Fix.** It is worked out again for any record on a chart that is under To sort.

**Test.** The story an-order-adds-a-ward-under-to-sort.json, in the judge's stories that once failed.

**Cost.** One more fold for each round in which such a chart changes.
