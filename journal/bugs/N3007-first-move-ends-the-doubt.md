# N3007: a patient's first move ended a doubt

**Found by** an independent tester (a model).

**How it showed.** A patient was registered with no ward, and had a dose from a silent phone. Once moved, the dose was plainly due.

**Cause.** Only a ward that a record named could be left.

**Fix.** The wards that were left come from the same journey that says where the patient is. To leave no ward, or one with no phone, counts for every ward. A struck move's ward is left when it is struck.

**Test.** `TestADoubtLastsUntilThePhoneIsHeard`.

**Cost.** None in the air.
