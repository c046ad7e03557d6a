# N582: five failures under the race detector on an overloaded machine

Open. Each was seen once, and no test was changed for them.

| Test | What happened | Guess |
| --- | --- | --- |
| `TestReadsSayWhatARebuildLacks` | The standing went from `gaps` back to `rebuilding`, so a read was refused for another reason. | A phone stalled, or a new survey began. |
| `TestARunningServerLocksTheDirectoryWithItsKitsKey` | The phone had no snapshot after a minute. It then passed 60 times of 60. | The phone was taken for slow, or the publisher was resting after an error. |
| `TestAChartInUseIsGivenWithoutItsOldRecordsAndSaysSo` | The chart was not given early. | The same. |
| `TestVerifyNamesDamageAndARestartRepairsIt` | `verify` found no damage in a running server's spoiled file cache. | The server had read the file and made it again first. |
| Package `service/app` | A segmentation fault in Go's runtime, at `timer.maybeRunChan` inside a `synctest` bubble. | A fault of the toolchain. |

One check is also lost: since the summaries were stored, no test shows that a list which is given up stops folding.
