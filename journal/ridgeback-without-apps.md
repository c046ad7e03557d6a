# Ridgeback at full size, without apps

## The problem

The drill now runs a real app on each phone, and does not finish Ridgeback on one machine. So nothing showed that the
changed core still rebuilds a full site.

## What was tried

A throwaway build of `287c2ea7` whose drill runs no apps, against 0.8.0, on `ridgeback-wifi` with seed 84401. The two ran
side by side on 16 cores each, three times, and swapped cores each time. These are medians.

| | 0.8.0 | Without apps |
| --- | --- | --- |
| Writes lost, of about 1.31 million | 0 | 0 |
| `settled_s` | 22.2 | 22.3 |
| Charts, s | 11.2 | 12.5 |
| Server's CPU, s | 25.1 | 25.6 |
| Peak memory, MiB | 338 | 410 |
| Safe at p99, s | 3.07 | 3.61 |
| On the air, MB | 32.4 | 32.7 |

The ranges of memory do not overlap, and those of the charts do. The comparison is not exact: 0.8.0's drill has imitation
viewers, and the new one polls the server's board and runs about 24 s longer.

## What it left open

- `protected_p99_ms` was 3,230 to 4,443 in six runs, against a limit of 2,000.
- `board_s` and `spread_s` never came, in a watch of about 50 s. The cause was not found.
- Nothing that is timed at an app's screen was measured.
