# Checks that changed between 0.6.0 and 0.7.0

A model that wrote none of them read what was changed in, or cut from, the tests and checkers between 59229fb and 2c76f0ce. The verdicts are model-labelled.
It read the hunks that remove a line, and the deleted tests of behaviour. It did not review new checks, and of the drill it read only the judge, the gauge, the clock and the radio's costs.
The authors' own lists missed some of the looser ones, so the diff was the starting point.

## Looser, and now strict again

| Check | What it had stopped asking | Now |
| --- | --- | --- |
| `export/agreement_test.go` | Any open order could be exported as `unknown`. | Only one that the chart doubts, or whose stay has an alert. **This showed a fault:** once a disputed discharge was settled, the board had the stay's orders due and FHIR had them `unknown` for ever. It is fixed. |
| `app/agreement_test.go` | It added the due and the unknown orders together. | It counts them apart, against a chart with no server. |
| `export/fhir_meaning_test.go` | An unread timing could pass as "as needed", and the reverse. | Each has its own line. |
| `clinic/terms_test.go` | The case of two wards was dropped. | It is back, and expects `place`. |
| `clinic/joined_test.go`, `returns_test.go` | Two cases only counted stays or alerts. | They name the discharge, the order in doubt and what is to sort. |

## The deleted tests of stays

Four files, with 32 tests, went with the fold that guessed at stays. Their replacement is a table and two exhaustive tests, which all follow the new rule, so they cannot show what an upgrade loses.
The old files needed only three renames to run against the new fold. Eleven tests pass. Most of the other 21 differ because a patient is now under To sort, which is the design. These differ in more than that:

| Records that name no stay | 0.6.0 | Now |
| --- | --- | --- |
| A forgotten discharge is typed twice, and then a return from paper | In care | Was on no board, with no alert. **Fixed.** |
| A return on a new wristband is merged, and registered seven hours later | Kept its triage | Has no triage until it is sorted |
| The triage that began such a return is corrected | In the new ward | Its place is the old ward. |
| The last stay's discharge is mended during a return, and the return's own discharge is dated back | Off the board | On the board until it is sorted |
| A move with no time is typed with the last stay's paper, before a return from paper | In the return's ward | In the move's ward, with no alert. Either may be true. |
| Five of N394's six kinds of paperwork | Back on a board, or raised | The same, under To sort |

`stays/returns_test.go` now keeps 30 stories that are adapted from those files. A return must be on its ward's board, and paperwork must not pass for a return without a question.

## Still looser

| Check | What is no longer asked |
| --- | --- |
| `clinic/namedmoves_test.go` | If a move disputed a discharge, and its body is missing, the stay's orders read as lapsed. They used to stay due. The chart says that a record is missing, and the patient is under To sort. Later orders are checked again. |
| Two returns from paper, in `joined_test.go` and `returns_test.go`; `stays_test.go`, `current_test.go` | They expect To sort where they expected an answer, or give the record a stay or a time. So a program that names no stay leaves staff more to sort. |
| K49, K35, K5, N354, K15, N353, K17, K42, K46 | Each was an expected failure, and is now a stated limit. The tests hold the limit, which is a weaker promise and no fix. K49's test has no time limit, and K35's allows 15 s for 10. |
| The disk store's N327 | Deleted. The store still copies its log under random rewrites. The phone no longer makes them, and that is tested. |
| N362, N329 | They test what this release stores. What 0.6.0 stored still has the fault, and no test. |
| Patient lists | Unusual words for a patient in care, and some cells of several lines, had to import unaided. They may now draw a question. Nobody may be brought in wrongly before the answer. |
| The simulator's wait for a sync | It skips a phone that the leader has revoked. That is right, since such a phone is given no sync. |

## As strict, or rightly replaced

| Group | Verdict | Why |
| --- | --- | --- |
| Most of `clinic`, `app`, `api` and `core/server` | As strict | Names moved to other packages. |
| Expected failures that became ordinary tests, such as N445, N446, N482, N503, N550 to N552, K2 and K31 | Stricter | The same stories must now pass. So must the simulator's known stories, with the same seeds. |
| Drugs and allergies | Rightly replaced | Hazards stay, a discharge ends orders, an unknown name warns, and a part of a dose is a doubt. |
| Blood, and N501 | Rightly replaced | A correction on the unit strikes both charts. One on the patient alone must raise an alert. |
| Browser tests | As strict | They fill in the new fields, and answer the new questions. The double press moved to Record anyway, which is the press that writes. |
| Forms and the outbox | Rightly replaced | The tests of marks went with them. A form is now recognised after 7,000 others and across restarts, where it was 512. |
| Imports and review | Rightly replaced | `seen` must be as its author wrote it. [The stories](imports-keep-their-order.md#checks-that-changed) run on real servers. |
| Staff lists, and quotation marks | Rightly replaced | They must wait for an answer, and then give the exact rows. |
| The codec, runs and shares | Stricter | More seeds and fields. The search for wrong symbols is still tested with shares that have no checksums. |
| Discovery | Rightly replaced | The test of a deleted function gave way to tests of the answers, and of a replugged adapter. |
| `check/`, and the drill's judge and gauge | Stricter | A copied write is owed too. A wait for `local` takes `copied`, which only follows it. |
| The drill's radio | As strict | A byte to a server costs what it did. |
| The simulator's checkers | Stricter | One excuse at a closing is gone, and two are narrower. The new ones are about carried writes. It rereads an outbox after a warning, since a damaged write is no longer sent from memory. |
| `absent-pages-written-off` | Rightly replaced | It rested on one page being too small to code. All 24 entries must now be counted. |
| The mutants | As strict | Each must still break its own promise. A stored story may now catch it, which no longer shows that a drawn one would. |

The drill holds the phones' timers while they copy the part of an outage that it skips. No older check rested on that, but such a stretch cannot show a hub that gives up on a slow holder.

## A second reading, from 2c76f0ce to 71b4fec6

Another model that wrote none of them read the later changes, and the two lists of looser checks above. These verdicts are model-labelled too.

| Change | Verdict | Why |
| --- | --- | --- |
| `export/agreement_test.go` | Stricter | Any discharge used to excuse an `unknown` order. Now the chart must have an alert about its stay, place or identity. |
| The mutant "one that fails its proof is never tried" | Rightly replaced | It now cuts off both ways of using doubted symbols, and was seen to be caught. With only the older way cut off, `TestAnyRightSharesAmongSixDoubtedOnesAreFound` fails. |
| Mutants' seeds and stories; 300 seeds for a story, where it was 100 | As strict | They only say where to look. The five mutants whose stories or edits changed were each seen to break their promise. |
| `returns_test.go`, `truth_test.go`, `listen_test.go`, `speed/copies.js` | Stricter | They only add cases. |

| Listed as still looser | Verdict |
| --- | --- |
| K49 | **Strict again.** Nothing showed that a second is wrong for a disk that syncs in 100 ms: three commits in a row take 600 ms. The timed test is back, as an expected failure. |
| `clinic/namedmoves_test.go` | **Not shown wrong.** An order that is due in the whole chart is neither due nor unknown once the move's body is missing. A gap must make it unknown. The older question still failed at 71b4fec6. The fold now gives such an order as unknown, and the test asks that question again. |
| K35 | Shown wrong. Its file has the attempt: passing two hung handshakes in 10 s shuts a phone out of a server whose handshakes take 7 s, which another test forbids. |
| K5, K15, K17, K42, N353, N354 | Shown wrong. Each file gives two histories that no node can tell apart, and that need opposite answers. |
| K46 | Shown wrong while any other body of the run is lost. Where all come back, a mismatch could be found, and could not be laid to one body. The checkpoint still finds it. |
| The disk store's N327 | Rightly replaced. It rewrote records at random to stand for a phone's outbox, and a test now shows that a phone rewrites none. |
| Returns from paper; patient lists | Rightly replaced. The design now asks where it used to guess, and the tests forbid a wrong answer before that. |
| N362, N329 | Still looser for data that 0.6.0 stored. This reading did not mend that. |
| The simulator's wait for a sync | Shown wrong, as above. |
