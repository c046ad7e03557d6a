# N582: five failures under the race detector on an overloaded machine

Twelve copies of a race build on two cores failed the first of these every time. Our first guesses, made from reading alone, were wrong.

| Test | Cause | Change |
| --- | --- | --- |
| `TestAChartInUseIsGivenWithoutItsOldRecordsAndSaysSo` | The test took two syncs to mean that phones had the directory, and stopped the server while that was still being made. We had guessed that a phone was taken for slow. | It waits for the directory. |
| Package `service/app` | Go 1.26 runs every timer of a `synctest` bubble under one context of the race detector (`timer.unlockAndRun`). Two goroutines that each find an expired timer use it at once, and the detector crashes. | `scripts/race` gives each such test a process with one thread. |
| `TestReadsSayWhatARebuildLacks` | A real fault. While a page with a hole was sealed again, its index counted as something not yet taken in, so `gaps` became `rebuilding` for a moment. We first blamed a late phone, and the test failed again. | `Ledger.Behind` goes by what each run could add: `TestAHoleDoesNotPutTheLedgerBehind`. |
| `TestVerifyNamesDamageAndARestartRepairsIt` | Not reproduced. A running server may rightly mend its cache before `verify` looks. | It spoils the cache of a stopped server. |
| `TestARunningServerLocksTheDirectoryWithItsKitsKey` | Not known. It passed 300 times of 300 under that load. | None |

The wrong guess showed a real fault. A blank server never asked a slow phone for its snapshot, even when nothing else had a patient's allergies.
It now does, once there is no history left to fetch: `TestASlowPhonesSnapshotIsTakenOnceNothingElseCanBe`.
