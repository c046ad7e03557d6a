# R34: `phone run` only logged a write that its disk had damaged

**Found by** a review of the project's records. T1 fixed the same loss in the app.

**How it showed.** A line said `local`, and never anything more. A program that waited for `safe` waited for ever.

**Cause.** The engine dropped the write with a line in the log, and told its host nothing else.

**Fix.** The line gets a last state, `damaged`, with what to do. `refused` was considered, since programs know it. But that says that nobody has the write, and a program that then sent it again could record a dose twice.

**What is left.** If other phones have a copy, they give it to the server by themselves. If none has, the only copy is gone: `phone run` has no chart to restore it from. To keep every unsent write in memory, as 0.6.0 did, took gigabytes after days with no server. A write of an earlier run has no line, so its damage is only logged.

**Test.** `TestTheWriterIsToldOfALineThatTheDiskHasDamaged`.

## A write whose only copy is damaged

Since [N1003](N1003-damaged-form-is-recorded-twice.md), a line with a form can be sent again, and becomes the same write.

**Tried: storing each write twice.** An outbox of 200 doses was damaged at a random place, 100 times each way.

| Trials that lost a write | One record (26 kB) | Two records (51 kB) |
| --- | --- | --- |
| One bit changed | 100 | 0 |
| 512 bytes zeroed | 100 | 100 |
| 4 KiB zeroed | 100 | 100 |

The log puts the two side by side, and disks fail by the sector. It doubles an outbox that can be gigabytes, so it was left out. A second file would double each write's syncs, and was not built.
No layout outlives all damage to the only device that has a write, which is why promise 1 counts that as losing the phone.

## Telling the site

A damaged record no longer says which write it was, so a phone whose *last* write was damaged left the site plainly `whole`.

**Fix.** Each write also stores its id in a vital record, of which the disk keeps a second copy. While the write that this names is gone, the phone sends `LostWrite` ahead of each report.
The server counts it as it does any skipped counter: it is under `except`, charts are marked, and doses that it could be are in doubt. It clears when a holder or the form brings the write, or when the operator writes off the gaps.

| Option | Result |
| --- | --- |
| Count it among the phone's unreadable writes | It marks no chart, and would need its own way to be dismissed. |
| A field in every report | One byte more in each failed `TestATailThatDoesNotFitIsSentOnce`, at 10,041 bytes of 10,000. |
| Write an empty record that links to the lost one | It needs no message, but puts a record that nobody wrote in every export. Not built. |

**Tests.** `TestTheSiteLearnsOfALastWriteThatItsOnlyDiskHasDamaged`. `TestABootIsNotLinkedToAWriteThatThePowerCutTook` deleted one record and kept later ones, which is damage and no power cut. It now cuts the power, at 100 drawn points.

**Cost.** One more put of about 25 bytes with each write, in the same sync. Until the phone writes again, each new server dates the loss by when it is told, and so doubts open orders once more.
