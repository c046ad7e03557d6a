# Section C's leads

Testers (models) saw these once, or read them in the code. Each fix of a command or of the server has a test that failed first.

| Lead | Cause and fix | Test |
| --- | --- | --- |
| An import made `all_since` false | A run's time is that of its last entry, and was taken to bound all before it. An imported stamp is old, so a dose of a minute ago passed for old. A time from before its term's opening is now no evidence. Such a term's pages may be waited for. | `TestAnImportsOldStampsDoNotMakeARecentDoseLookOld` |
| A site of two signed a checkpoint | Large bodies are covered before they are safe. That now needs three phones. | `TestASiteOfTwoPhonesSignsNoCheckpointOfAPhoto` |
| `health` and `/metrics` said a stale `whole` | They show no time, so they now say `caught-up`. | `TestHealthAndMetricsDoNotSayWholeWhileThatIsStale` |
| `verify` succeeded with its report unwritten | Commands ignored errors of printing. Every one but `serve` now fails. | `TestACommandFailsIfItsOutputCannotBeWritten` |
| `phone handover --out` overwrote a kit | It now replaces only a handover file. | `TestAHandoverFileReplacesOnlyAnother` |
| `checkpoint` on a spare gave an old one | A spare signs nothing. The checkpoint is true and dated, so it is still printed, with a line that says so. | None |
| Pending counted entries that had come back | It counts those that are still missing. | None |
| The console's smaller untruths | "No phone is unheard" with no roster; four exceptions; time left with nobody sending; "would be lost" for unsafe; the undo button by a phone's name. Each now goes by the fact. | `web/test/paperwork.test.js`, for the import's words |

Not fixed:

- **A safe write that is sent again to an older leader moves before its predecessor.** An event is at its earliest stamp, and that leader cannot know of
  the other. Opening a new term for each API write at a server with no phones would fill the roster, and would not help where it has some.
  With `Lifeboat-After` the order holds. `core/server/resentelsewhere_test.go` has both cases.
- **After a full disk, a `whole` export's order later changed.** This was not reproduced. By reading it may be the same rule: the full server's
  unsynced stamps come back after another server has stamped those writes again.
