# N1441. A dose that named only its order lost its drug on a summary

**Found** while tracing N1440, whose fix would have made it more common.

**It showed** with no server, on another ward's phone, as no warning for a second dose of morphine a minute after the first. The patient's own ward was warned.

**Cause.** A summary omits ended orders and keeps each drug's last dose. The app's form writes the drug in the dose, but the API and the command line may name only the order. With that order gone, the dose was of no drug.

**Fix.** An order is not finished with while one of its doses names no drug, so it stays with its stop and its last dose.

**What failed.** Comparing each dose's drug before and after thinning found no difference: a chart gives that field as it was written, which is empty both times.

**Test.** `TestADoseThatNamesOnlyAnEndedOrderStillWarnsOnASummary` fails without the fix.
