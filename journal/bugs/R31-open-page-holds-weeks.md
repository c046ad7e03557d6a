# R31: at a quiet site, a lost phone reveals weeks of records (open)

**Found by** a review of the project's records.

**Cause.** Only a closed page is cut into shares, and a page closes at 16,384 records or with its term.

**Tried.** The server opened a new term once the open page's first record was a day old. These are the readable records on each of eight phones after 14 days, with notes of 32 random digits.

| Records a day | Without it | With it | A phone's bytes, without and with |
| --- | --- | --- | --- |
| 3 | 42 | 42 | 6,482 and 8,195 |
| 20 | 280 | 280 | 10,254 and 11,496 |
| 100 | 1,400 | 0 | 28,760 and 32,256 |

**Why it was undone.**

- A page of under 2 KiB is never coded. So the quietest sites' records would stay readable for good. Waiting for 256 records too should mend that.
- Most sites would get a new term every day. By the code, `RollCall.Silences` takes the last term's opening for the end of an outage, so one unheard phone would put every dose in doubt again each day.
  `lastshift.go`, `directory.go` and `reach.go` read a new term in the same way.

**Next.** Have those go by the term in which the roll call began, then close by age and count, and soak it.

**Test.** `TestAQuietSitesPhoneForgetsLastWeeksRecords`, which is expected to fail.
