# Testing that no act closes a way back

The rule: no act makes unrecoverable what was recoverable just before it. `TestNoActClosesAWayBack` and `TestNoActClosesAWayBackFromAGap` hold real processes to it.

## Design

The scene is the morning after a server was stolen, with 11 phones. One record is saved everywhere, one is saved only on the night's phones, one is only copied, and one awaits review. In the second test, a fifth is only in snapshots.

An act is finished, or cut at one of its steps by killing the server a seeded 1 to 100 ms into it. Everything is then killed, and each of eight ways back starts from its own copy of the folders.

| Option | Scenes to build | |
| --- | --- | --- |
| A scene for each act, cut and way | 464 | Each takes about 20 s on a busy machine. |
| A scene for each act and cut, copied for each way | 58 | Chosen. Ways run in turn, since phones know one address. |

Each way has a fixed list of records, which the act "nothing" proves. To compare before with after would pass a way that gives too little both times, as 0.7.0's rescue does.

## Results

| | Pairs run | Failed |
| --- | --- | --- |
| This release, first test | 294 | 0 |
| This release, with a gap | 166 | 0 |
| 0.7.0, first test | 294 | 66 |
| 0.7.0, with a gap (part only) | 18 | 11 |

Most of 0.7.0's 66 are one fault that needs no act: its files and rescues leave out the held write (Q8). The acts themselves lose three things there. Retiring erases the held write (Q3). Revoking the server or changing the kit takes the copied write from a rescue (N837), and takes the snapshot's allergy from a write-off (Q1).

    go test ./internal/harness/e2e -run NoActCloses -timeout 1h -ways.all [-program EARLIER-RELEASE]

Without `-ways.all`, a seed draws one cut of each act and two ways: 34 pairs, in about 80 s on a busy machine.

## What it does not show

- Four pairs are skipped: a standby between a change of kit and its being prepared again. The change revokes it on purpose, and it holds no record.
- A cut is a kill at a drawn moment, not at every write to the disk, and unsynced data survives it. A closing is cut only after it has been recorded.
- The gap is made by deleting a page from stopped phones, and not by losing most of a large site.
- An archive is only searched for the records. Nothing imports one, which the first draft wrongly assumed.
- It looks for records, and not for their order or for what a site says it lacks.
