# Changed checks since 0.5.0, the later ones

This follows [changed-checks-0.6.0.md](changed-checks-0.6.0.md). A model that wrote none of these changes read the removed and altered lines
from 605d1d80 to bd2dd180. It found no fault of the product. What it added has had no second reader.
The browser tests and the outside check were read, and not run.

## Verdicts

| The change | Verdict |
| --- | --- |
| `sim/client.go`, `enough.go` (`ran`) | Stricter. A pause had been meant to excuse a phone for good. Seed 62004744 passes. |
| `spoiled_test.go` | Stricter: 2 s for 3. The new case fails without its fix. |
| `sim/acts.go` | Looser, and left: phones that erase themselves cannot keep an act. Demanding every act while any phone is left passed schedules 1 to 450, with 124 closings. That was not kept then. It is now, and found [N282](bugs/N282-acts-after-a-closing-not-pending.md). |
| `sim/closing.go`, `check/copies.go` | Each erasure is held to the archive with no excuse for N132. The demand that a phone does erase itself has three excuses beside a restored copy, and only the one for void shares has an expected-to-fail story. **None shows the one for a lost opening, or for a forger's withheld run.** The manual does not name the last. Since then only [the lost opening](bugs/N280-term-with-no-opening-at-the-close.md) is excused, and it has a story. |
| `check/judge/rows.go` | Sound. It passes over only what an earlier release showed. |
| Safari's test (K51) | Looser: it may retry. That is the manual's promise, and `leaves_test.go` holds it to six tries. `TestSafariFailsSixTimesAndNeverAgain` has since done so with real handshakes. |
| A revoked server's forgery (K42), unequal starts (K2) | The old cases are ordinary tests now. What is left of each is expected to fail. |
| `lostphone_test.go` (K45) | As strict for the core. It sets the key itself. `TestARunningServerLocksTheDirectoryWithItsKitsKey` came later, and fails if a leader is not given its key. |
| `phonehost`, `waiting_test.go`, `limits_test.go` | Each had asserted the fault, and is as exact about the fix. |
| `releases.test.js` | As strict. An update that waits for its user has a test of its own. |
| `identity`, `alarm`, `standby` and `mission.test.js` | The first two demand more. The others follow a wording and a moved helper. |
| The rest of the simulator, the outside check and the Go tests | Stricter, or signatures only. The four tests whose names have gone were widened, or became a story or a direct test. |

## Fixes undone

Each named test fails without the main part of its fix. These parts could be undone unseen by the tests named for them.

| Fix | Undone | Now |
| --- | --- | --- |
| N24 | Every reader is cut off after 30 s | Caught. The test's caller had ignored any deadline in the future. |
| G7 | The kernel's list is never asked | Caught, on a machine that lists disks. |
| K36 | A record in a bad sector uncovers the value that it replaced | Caught. |
| K36 | A stick with read errors is used | Caught. |
| K24 | Two products of one donation are doubted; a brand that was given draws no warning; a search misses a mixture | Each is caught. |
| G9 | A stored zone is read from the machine's files | It had no test, and is caught. |
| K36 | New writes are numbered as if none were hidden | Caught by `TestANewWriteDoesNotReplaceOneThatCannotBeRead`. |
| N10 | Commands are not watched for stalled readers | Caught by `TestACommandThatHasStalledGivesUpItsRoomToAnother`. |
| `phone export` | Gaps that only the roster knows of are not listed | It had no test. Caught by `TestAnExportListsTheGapsThatOnlyTheRosterKnowsOf`. |

G8's test was sound. It named a peer at a port that was not its own, and now starts one.
