# Bounding what requests cost

## The problem

A server with 1 GiB could be killed by callers who did nothing forbidden: they asked for a large answer and did not read it, or sent many
photos at once. Nothing counted requests, and no write to a caller had a deadline, so memory was held for as long as a socket stayed open.

## Options

| Option | Verdict |
| --- | --- |
| One limit on requests in flight | Not built. A limit low enough for exports would turn doses away, and 15 stuck exports would fill it. |
| `GOMEMLIMIT` | Not built. The memory is live, so the collector would only spin. |
| A count for each kind of request | Right for exports, whose cost is fixed. Wrong for charts and writes, which run from 100 bytes to many megabytes. |
| **Counts, and a lane in bytes that only large charts and writes enter** | Chosen. |

Small ones stay out of the byte lanes because those are first come, first served: a dose would otherwise queue behind a photo that is waiting for room.
A request waits 2 s before it is refused, so a program that sends a burst side by side is served, and not told to retry.

## Measured

One run each, on a shared 32-core machine, with the server at `GOMAXPROCS=2` and three command-line phones. Memory is the server's peak resident size.
A small write was sent one second into each crowd.

| Crowd | 0.3.0 | With lanes | Refused, in at most | The small write |
| --- | --- | --- | --- | --- |
| 15 unread FHIR exports of 100,000 events | 1,063 MiB | 220 MiB | 13, 2.1 s | 0.44 s, then 0.02 s |
| 29 unread charts of twenty 2 MB photos | 971 MiB | 221 MiB | 27, 2.1 s | 0.52 s, then 0.03 s |
| 200 writes of 2 MB | 1,323 MiB | 426 MiB | 168, 2.3 s | 202 after 12.1 s, then 202 after 5.1 s |

In the last row the small write is stamped but is still not safe within its 5 s. The lanes bound memory, not the queue of copies for phones.

## Wrong guesses

- That a chart's cost is its bytes on disk. The first test found a 12 MB chart of size zero: its page was still being filled. A reader keeps
  those bodies alive after the page is closed, so large ones in memory count too.
- That a write of unstated length could be charged as the largest. That put every chunked dose in the photos' lane. Its first 64 KiB are now read to tell.

## Depth

Go's JSON reader stops at 10,000 levels, so it took a body of 9,998 and could not read the chart around it. The limit is 100, as other readers stop
at 128. It is checked where a write is parsed, and not where an event is, because an older phone may hold a deeper one that it has called local.

## Left

A chart was still read whole, and the board's fold and a phone's request had no bound but
their number. [Both have since been bounded](bounded-reads.md).
