# Changed checks since 0.5.0

The rule is that a failing test is met by mending the system, and that a test which is itself wrong is replaced by one as strict.
The reader here is a model that wrote none of these changes. It read the removed and altered lines from a6a3bc4 to 972f9c8a, in half an hour.
What it then made stricter has had no second reader.

## Looser than they need be, and mended

| The change | Verdict | Planted fault |
| --- | --- | --- |
| `TestALostPhoneTellsNothingOfAPatientWhoLeftTwoDaysAgo` | **Deleted** by 7619e5d7, which wrote K45's test over its file and gave no reason. It holds a phone's real files to promise 10. It is back unchanged, and passes. No other Go test's name has gone. | No purge: caught. |
| `clinic/growth_test.go` | A limit was raised: its floor from 2 s to 4 s, and two tries to three. Both are back. | None. |
| `sim/check/history.go`, `afterWhatWasSeen` (N43) | Right for phones. But it emptied the `seen` of every API write, so their order was not judged by it. It is again. | None. |
| `sim/leftover.go`, a forging phone | One forger with one withheld run excused every void position. Now no more may be excepted than forgers withhold. The seed that called for the excuse is not on record, so that was not played. | Nothing is ever salvaged: caught. |
| `sim/overlap.go` (K55) | Stricter for fast servers. But it excused a slow one if any clock had ever been fast, even where the higher term was not ahead. Now both the clocks and the number must allow it. | A number ignores the clock: caught. |
| `clinic/shortcuts_test.go` | The excuse for a shared wristband is in the manual, but it asked the product's own `InCare`. It now looks for the open alert. | `InCare` is always true: not caught by this test, in which no order stayed open for it. So the change is unproved. |

With these, the stories and the drawn schedules 1 to 1,000 pass. That is too few to show that a narrower excuse never fails an honest product.

## Looser, and left

| The change | Verdict | Planted fault |
| --- | --- | --- |
| `sim/check/record.go`, `asWritten` (N43) | Needed, and narrow. It allows the added positions on any entry, and not only an accepted one. | Acceptance drops `seen`: caught. It drops only the void positions: caught by stories, and not by 200 drawn schedules. |
| `check/story/server.go`, `tokenFor` | A spare now refuses to make a token. It retries every refusal, so a passing one from a leader goes unseen. No claim of the judge is touched. | None. |
| `api/oneread_test.go` | It takes `rebuilding` as well as `gaps`. The row must still lack one record and not be `whole`, which is the promise. | None. |
| `TestATailThatDoesNotFitIsSentOnce` | Its workload changed: one more sync goes uncounted, so one repeat there would pass. Five syncs now share the bound of one. | None. |

## As strict, or stricter

| The change | Verdict | Planted fault |
| --- | --- | --- |
| `sim/shares.go`, `enough.go`, `check/disk.go` (K56) | Stricter. | None. |
| `sim/atrest.go` | New. Its later edits wait for a sync but demand that it ends, and have the operator accept a review, as promise 7 says. | None. |
| `sim/acts.go`, `heal.go`, `claims.go`, `early.go`, `again.go`; the end of `leastTimeFrom` | Stricter. The three reworded mutants turn off the same rules. | None. |
| `check/judge` | As strict, and it now judges the board. | None. |
| `core/server/closing_test.go` (K37) | As strict. It had asserted a limit. `closing_scraps_test.go` guards the other side. | A phone erases unarchived slices: caught there. |
| `core/server/overlap_test.go` (C6) | It follows a narrower promise for `Lifeboat-After`, which the changelog gives. | None. |
| `storage/token` | As strict. Revoking an unknown name is now tested end to end. | None. |
| `service/export` | As strict. Allergies in doubt are held to the chart by count, and the others by id. | None. |
| `service/app` | As strict. The alert for an unseen dose keeps a case of its own. | None. |
| `clinic/drugs_test.go` | It follows the manual's new meaning of `last_dose`. What is open and due is unchanged. | None. |
| Planner, copies and archive tests | Stricter. | None. |
| The rest of the Go tests, and `web/test` | Wording, signatures and moved helpers. | None. |

## Not reached

- The edits to `sim/files.go` and `e2e/usb_late_test.go`, both new since 0.5.0, and the helper that `mishaps.test.js` now uses.
- Changes that were made to an older file and changed again, of which only the sum was read, and whatever came after 972f9c8a.
- The whole list of mutants with its new seeds, the outside check and the browser tests were not run.
