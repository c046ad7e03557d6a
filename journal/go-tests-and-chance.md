# Go tests that could fail by chance

One test that fails by chance stops a release. We searched for them before 0.7.0.

## What found them

Plain repeats found only the two faults of the doors' test, under the race detector. These found the rest, on six cores with several packages running at once:

- **Random pauses**, in a build that was not kept: up to 2 s before a dial, and up to 0.6 s around reads, jobs and syncs. A pause costs no processor time, and gives orders of events that load seldom does.
- **A limit cut to nothing.** Where the product answers differently when time is short, we ran the tests with no time at all.
- **Measuring the margin** of a test that passed: its processor time under the race detector, against its patience.
- **Reading** the other tests for each assumption that had just failed.

## What was wrong

| Test | Cause | Change |
| --- | --- | --- |
| `TestAServerIsReplacedAfterThousandsOfRestarts` | The product. Taking in a roster cost the square of its terms, and checked one certificate 6,000 times. Under the race detector one wait took about 55 s of its 60. | The roster keeps its length, joins links at the end, and remembers the last good certificate. |
| `TestADrillLeavesTheKeptSiteAsItWas` | It compared two drills' counts of writes, which went on for as long as each rebuild took. It passed because the workload happens to pause for some seconds just there. | The writes end at a set time, and are compared line by line. |
| `TestEveryLineIsWrittenAndAccountedFor` | A write was due half a second after a server's start, which could be later than that. | That write may count in the rebuild only if the start was that late. |
| Tests of the API after a rebuild with gaps | A server says `gaps` once it has heard most phones. A late phone leaves doses in doubt, and then starts the rebuild again. | They wait until only the phones that are meant to be away are unheard. |
| `TestFilesAloneRebuildAHistoryThatIsInShares` | It took "Any 2 of these 6 phones" for all records. The promise reaches only to the last syncs, and may state an earlier end. | It and three like it wait for a promise that covers every write. |
| `TestTheBoardAndRecordsAgreeWithEachFullChart` | After 1.2 s a search answers in parts, and the test read only the first. | It reads them all. |
| `TestEveryServerKeepsItsDoorsThroughChangesOfRole` | Its client gave up a handshake after 3 s, while the test itself made hundreds at once. The judge took no answer for a wrong one. | That client waits a minute, like the story's other waits. |
| The same | It asked for dozens of exports at once. A server makes two at a time, and rightly turns away those that wait too long. | Live passes take turns at the leader. Ended ones still come in a crowd. |
| `TestAHugeChartHasWhatASnapshotLendsIt` | It compared two reads of an early chart while the rebuild was still bringing that chart's records. | It waits for the rebuild to end. |
| Found by reading: ports | Three packages chose lasting ports from one range, at the same time. | Each has its own range. |
| Found by reading: two backups | They copied a running server's folder, from which files come and go. | They read it until two readings agree. |
| Found by reading: two absent phones | Other phones begin to carry a phone's writes half a second after the server goes. The tests counted on being quicker. | The others are off meanwhile. |

[N582](bugs/N582.md) has one more.

## What is left

Tests with a spare assume that the leader is never stalled for two or three seconds, after which a takeover is right. None failed that way in these runs.
The fleet's test plays a timetable by the real clock, and the tests of WebRTC rest on the product's limit of 2 s for a handshake to begin.
