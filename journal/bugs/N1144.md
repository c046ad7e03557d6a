# N1144: a damaged form that is sent again is listed after its phone's later writes (open)

**Found by** an independent tester (a model), in the fix of N1003. Before that fix it was recorded twice, which is worse.

**How it shows.** A green triage's outbox record is damaged. The phone restarts and records red, and green's line is then sent again.
The history reads red, green. The chart stays red, with an alert.

**Likely cause.** The later boot does not link to a write that it never saw, and only a holder's copy gets the note that places a lost write.
No fix has been tried.

**Test.** `TestADamagedFormThatIsSentAgainKeepsItsPlaceBeforeLaterWrites`, which is expected to fail.
