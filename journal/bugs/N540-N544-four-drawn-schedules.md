# N540, and N542 to N544. Four drawn schedules that still fail

**Found by** the simulator, in 50,000 fresh schedules. **Open.** Each also fails on the code from before this release's last fixes. The stories are in `sim/testdata/known`, and their tests are expected to fail.

| Id | Seed | It shows |
| --- | --- | --- |
| N540 | 93002135 | A chart says `caught-up` while a write of a phone's copy is on its way. |
| N542 | 93010592 | After two servers' revocations, the history has every void event, and `except` still counts one. |
| N543 | 93017498 | After forged symbols and a closing, one phone does not erase itself. |
| N544 | 93048589 | One phone never finishes a sync. |

**N540's cause.** A backup on a second device looks like the phone after a restart, so the line stays heard as of the first device's report. A restarted phone has no write from before that report, but a copy can.

**Tried.** Taking a line for unheard at each new boot. The story then passed. It was not kept: every reload of an app would take the site out of `whole` until that phone's outbox is in, and there was no time to test that.

**N540's fix.** A line becomes unheard only if a new boot declares writes that the server lacks. A reload with an empty outbox changes nothing. One with unsent writes leaves the site `caught-up`
until they are in, which is true: their age is not known. `TestANewBootIsUnheardUntilItsWritesAreIn` has both cases.

**N542 to N544** have not been diagnosed, and no fix has been tried.
