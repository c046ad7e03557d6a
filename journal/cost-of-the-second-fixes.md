# What the fixes to pauses, acts, mirrors and doubts cost the main job

## The question

Those fixes changed terms, syncs, the planner, spreading and the doubt of doses. At full size, with its whole outage, does `ridgeback-wifi` still lose, double and reorder nothing, and is it any slower than `9993d0f5`?
The one machine at hand was busy with tests, and a drill's times mean little without a dozen quiet cores.

## The runs

One run of each, side by side on a 32-core machine with 16 cores each. The seed was 52871, with the whole outage of 20 minutes.

| | `9993d0f5` | `d6f37131` |
| --- | --- | --- |
| Written, and recovered | 1,326,539 | 1,326,117 |
| Lost, doubled, reordered, altered, false claims | 0 | 0 |
| Settled | 132.6 s | 139.7 s |
| Care ready | 201.5 s | 128.7 s |
| Care ready, if screens may be 8 s behind | 92.2 s | 83.5 s |
| Seen with no server, p99 | 19.8 s | 21.1 s |
| Copied with no server, p99 | 7.6 s | 12.0 s |
| Seen in the rebuild, p99 | 18.3 s | 14.9 s |
| On the air in the rebuild | 99.3 MB | 106.6 MB |
| The server's peak | 993 MiB | 989 MiB |

Both miss promises 12 and 13. One run each cannot tell a difference of 5% from chance. Strict care ready is the first moment at which all 180 screens are right, so one late record moves it by a minute, and its fall is not a gain to claim.
The 7% more bytes and the later copies may be the cost of spreading saved writes to a ward that was away. That was not run by itself.
