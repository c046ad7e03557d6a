# N582: five failures under the race detector on an overloaded machine

Twelve copies of a race build on two cores failed the first of these every time. Our first guesses, made from reading alone, were wrong.

| Test | Cause | Change |
| --- | --- | --- |
| `TestAChartInUseIsGivenWithoutItsOldRecordsAndSaysSo` | The test took two syncs to mean that phones had the directory, and stopped the server while that was still being made. We had guessed that a phone was taken for slow. | It waits for the directory. |
| Package `service/app` | Go 1.26 runs every timer of a `synctest` bubble under one context of the race detector (`timer.unlockAndRun`). Two goroutines that each find an expired timer use it at once, and the detector crashes. | `scripts/race` gives each such test a process with one thread. |
| `TestReadsSayWhatARebuildLacks` | A real fault. While a page with a hole was sealed again, its index counted as something not yet taken in, so `gaps` became `rebuilding` for a moment. We first blamed a late phone, and the test failed again. | `Ledger.Behind` goes by what each run could add: `TestAHoleDoesNotPutTheLedgerBehind`. |
| `TestVerifyNamesDamageAndARestartRepairsIt` | Not reproduced. A running server may rightly mend its cache before `verify` looks. | It spoils the cache of a stopped server. |
| `TestARunningServerLocksTheDirectoryWithItsKitsKey` | The test read the running phone's disk with `directory.Store.Read`, which deletes a part that it cannot load. A phone that is sent the same snapshot twice deletes it and stores it again. A read between the two deleted the new one, and the phone went on reporting that it had it. | It reads a copy of the disk. |

The wrong guess showed a real fault. A blank server never asked a slow phone for its snapshot, even when nothing else had a patient's allergies.
It now does, once there is no history left to fetch: `TestASlowPhonesSnapshotIsTakenOnceNothingElseCanBe`.

The last test passed over 1,000 times under load, so repeating it taught nothing. Reading ruled out a slow phone: a lone phone is its own measure of speed.
Pauses of up to 80 ms in the suspected places then failed it in 3 of 202 runs, each straight after such a deletion. With the change it passed 300 of 300 with those pauses.
[The wider search](../go-tests-and-chance.md) found more.
[The same search of the browser tests](../browser-tests-and-chance.md) found five wrong assumptions and one real fault. There too, pauses showed the fault that repeating did not.
