# N1144: a damaged form that is sent again is listed after its phone's later writes

**Found by** an independent tester (a model), in the fix of N1003. Before that fix it was recorded twice, which is worse.

**How it shows.** A green triage's outbox record is damaged. The phone restarts and records red, and green's line is then sent again.
The history reads red, green. The chart stays red, with an alert.

**Cause.** A boot linked to the last write that it could read, so nothing led from the later writes to the damaged one.

**Fix.** It links to the newest id, which [R34](R34-phone-run-hides-a-damaged-write.md) stores apart. The list of forms has such ids too, but not those of writes with no form.

**Test.** `TestADamagedFormThatIsSentAgainKeepsItsPlaceBeforeLaterWrites`.
