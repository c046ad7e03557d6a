# K28, K32, K33, K38, K39, K40 and K43. What is only slow, or was never built

**Found by** the project's own records. **Ending:** these stay as they are, and the manual states them. None was measured again.

| Entry | What it is | Stated in |
| --- | --- | --- |
| K28 | With 2,000 nearly full phones, the backlog is slow to become safe, and the server takes gigabytes. | [Performance](../../docs/performance.md#other-slow-cases) |
| K32 | The first board and list of charts at six weeks, and a stop during a snapshot, take over a minute. | [Reads](../bounded-reads.md#exports-gaps-and-long-charts-measured), and performance |
| K33 | Charts in use sometimes come back far later. | [Performance](../../docs/performance.md#six-weeks) |
| K38 | A very large site's first shares, full phones, and a long outbox. | [Shares](../../docs/internals/design.md#shares-and-room), and performance |
| K39 | Disks are in the clear. | [Promise 7](../../docs/internals/promises.md#7-no-strangers) |
| K40 | The kit cannot be changed. | The same |
| K43 | Phones have no roles, and reads are not logged. | The same |
