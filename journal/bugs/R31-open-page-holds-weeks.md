# R31: at a quiet site, a lost phone reveals weeks of records

**Found by** a review of the project's records.

**Cause.** Only a closed page is cut into shares, and a page closes at 16,384 records or with its term.

**The first try.** The server opened a new term once the open page's first record was a day old. These are the readable records on each of eight phones after 14 days, with notes of 32 random digits.

| Records a day | Without it | With it | A phone's bytes, without and with |
| --- | --- | --- | --- |
| 3 | 42 | 42 | 6,482 and 8,195 |
| 20 | 280 | 280 | 10,254 and 11,496 |
| 100 | 1,400 | 0 | 28,760 and 32,256 |

**Why it was undone.**

- A page of under 2 KiB is never coded. So the quietest sites' records would stay readable for good. Waiting for 256 records too should mend that.
- Most sites would get a new term every day. By the code, `RollCall.Silences` takes the last term's opening for the end of an outage, so one unheard phone would put every dose in doubt again each day.
  `lastshift.go`, `directory.go` and `reach.go` read a new term in the same way.

**Fix.** Both causes are mended. The roll call and the doubts of doses go by when the roll call began, and not by the last term's opening. That also ends a needless doubt after a long roster log or an import.
A page that is a day old is compressed off the server's thread once an hour, only to weigh it, and is closed once it is large enough to be coded.

**A wrong guess.** 256 records were taken to be enough for 2 KiB. Bare pulses and temperatures take about 3 bytes each, so each day's page stayed readable for good.

| Records a day | Readable after 14 days: random notes | Pulses, closed by count | Pulses, closed by weight |
| --- | --- | --- | --- |
| 3 | 42 | 42 | 42 |
| 20 | 40 | 280 | 280 |
| 100 | 0 | 1,400 | 200 |
| 400 | 0 | 5,600 | 800 |

**Tests.** `internal/core/server/quietpage_test.go`. The first was expected to fail, and the one of doubts was seen to fail without its fix.

`TestAPageThatLackedItsPhotosIsCodedOnceTheyCome` needs a page that stays open for over a day, and now asks for one.

**The simulator** never runs for a day, so 300 schedules were played on a build that closes pages after 15 s. Its checker failed 32 of them: it holds a standing to all that phones had when the last term opened,
while a roll call carries on through such a term, as it did in 0.7.0 through a long roster log. With that time taken from the roll call's start, none failed. The kept checker is unchanged.

**Cost and limits.** A quiet site has up to one more term a day. A page's first records stay readable until its last are a day old, so for two days. Less than 2 KiB stays readable however old it is.

**Undone again, and brought back.** An independent tester (a model) showed that the daily term made a given dose plainly due (N1071). An app was off while the dose was saved, the page closed, and the server died. The app then did not know that it was behind.
A second dose is worse than a longer window for a thief. So the fix was out until [a new term hid nothing](N1071-new-term-hides-a-missed-dose.md), and then came back unchanged.
