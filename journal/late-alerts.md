# Late doses on the board

Every dose that reached the server late raised an alert of its own, for ever. On a Ridgeback drill's history (seed 9101,
1.2 million events) the board was 33.7 MB, and ten reads of it took the server from 427 to 705 MiB. The drill is a worst
case, since its fast-forward stamps history long after it was written. But an outage of a day would do the same to a real
ward, and staff would have one tap to make for each dose.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
| --- | --- |
| Show the newest few | They may all be one drug's, and hide the only record of another. |
| Drop those over four hours old | A once-daily drug's last dose is older than that, and the next depends on it. |
| One alert whose id lists every dose | Exact, but it still grows: at 27 bytes an id, 3 MB here. |
| One alert whose id is a range and a count or hash | Two phones that hold different parts of a chart would not clear each other's. |
| **One alert that names the last dose of each drug, and counts the rest** | Chosen. It grows with the drugs, not the doses. |

"Last" is by the time given, since outboxes are stamped in any order. Three doses or fewer keep their own alerts and ids, so
a short outage looks as it did. Allergies and conflicts are never folded in, and the API's chart still lists every dose.

The hard part is the acknowledgement. "Everything before this one" would silently cover a dead server's tail, which
turns up later and slots in earlier: the very case that the alert is for. So it covers the named doses, and an earlier one
of the same drug only if its author held it, which an event already records. An outside system says nothing of what it
held, so it clears the named doses and is then shown the next.

## Result

| The board | Before | After | With gzip |
| --- | --- | --- | --- |
| Size | 33.7 MB | 3.3 MB | 0.71 MB |
| One ward | 5.6 MB | 0.59 MB | |
| A repeated read, median of 10 | 186 ms | 35 ms | 52 ms |
| The server's peak after 30 reads | 823 MiB | 272 MiB | |

Gzip costs the server 20 ms, and saves a second of a 20 Mbit/s channel.
