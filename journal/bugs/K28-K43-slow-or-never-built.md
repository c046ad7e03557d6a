# K28, K32, K33, K38, K39, K40 and K43. What is only slow, or was never built

**Found by** the project's own records. **Ending:** four stay as they are, and the manual states them. None was measured again.

| Entry | What it is | Stated in |
| --- | --- | --- |
| K28 | With 2,000 nearly full phones, the backlog is slow to become safe, and the server takes gigabytes. | [The figures of 0.8.0](../figures-0.8.0.md#not-run) |
| K32 | The first board and list of charts at six weeks, and a stop during a snapshot, take over a minute. | [Reads](../bounded-reads.md#exports-gaps-and-long-charts-measured), and performance |
| K33 | Charts in use sometimes come back far later. | [The figures of 0.8.0](../figures-0.8.0.md#not-run) |
| K38 | A very large site's first shares, full phones, and a long outbox. | [Shares](../../docs/internals/design.md#shares-and-room), and performance |

The other three were built in 0.7.0: encrypted disks (K39), a change of kit (K40), and roles and an access log (K43).
