# Y8: one huge dose broke its chart and the handover sheet

An independent tester (a model) found it on 0.7.0. A dose with 306 zeros gave "json: unsupported value: +Inf".

**Cause.** The number was finite when read, and infinite once turned into milligrams.

**Fix.** No number over 1e50 is read, from text or from JSON, so no sum or product in the fold overflows. It is kept and shown as written.

**Test.** `TestAHugeDoseLeavesItsChartReadable`.
