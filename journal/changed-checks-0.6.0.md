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

## A second reader

Another model, which wrote none of the changes above, read those that were mended, left or not reached. What it made stricter has had no further reader.

| The change | Verdict |
| --- | --- |
| The lost phone's test | It is 0.5.0's file, byte for byte. |
| `growth_test.go`, `afterWhatWasSeen`, `overlap.go` | Sound. Each only narrows. |
| `leftover.go` | Sound. It reads its count from the product's sentence, so a rewording would turn it off unseen. The sentence matches today. |
| `shortcuts_test.go` | Now proved. Planted: death ends no order, and `InCare` is always true. The old test passes that, and the new one fails. |
| `asWritten` | **Made strict.** Only an event that an operator accepted may have more in what it had seen. |
| `tokenFor` | **Made strict.** Only a spare's refusal is tried again. |
| `TestATailThatDoesNotFitIsSentOnce` | **Made strict.** The uncounted sync carries a megabyte. It may now carry only what the phones gain in shares, and 20 kB. |
| `oneread_test.go` | As strict as its promise. The row says that it lacks a record, in either state. |
| `sim/files.go` | The edits only add. But **it was loose before them**: a phone whose file was refused left the claim, so a server that refused every file passed. A refusal now fails. |
| `e2e/usb_late_test.go` | Two tests were added, and none changed. The one that damages a file also demands that the damage is noticed, so it cannot pass idly. |
| `mishaps.test.js` and its helper | As strict. The room that is given back is 25 MB, and was unlimited. |
| `rebuild.test.js` | As strict. It waits until the form takes a press, and both taps still come in one tick. |
| `doses.test.js` | Stricter. Moving the clock must now lock the app. |
| `releases.test.js` | New, and sound. Its look for a worker takes a failure for "none", but the screen that follows shows which release runs. It compares the records' keys, and not their bodies. |
| `e2e/handover_test.go` | Stricter. It could take a phone that had yet to be sent the pages for one that had only shares. |
| `sim/disk.go` | Narrower. A spoiled share no longer counts as damage to the whole phone, and one that gives way is released alone. |
| `mutant-seeds.json` | No mutant has gone, and the search is as long. A seed there is only where the search starts, so it can loosen nothing. |

The browser tests and the older mutants were read, and not run.
