# A second reading of the checks that changed for 0.7.0

A model that wrote none of these changes read what was done to existing tests, stories and checkers from 71b4fec6 to 09d0436d. The verdicts are model-labelled.
It did not read new test files, or the drill's code for preparing a history. A verdict rests on reading alone unless a trial is named.

One check is lost, and four are looser for a stated reason. None of them hides a wrong answer that this reading could find.

## Lost

`TestAListThatIsGivenUpStopsFoldingAndGoesOnFromThere` was deleted with its code, and nothing replaces it. The stored summaries still stop folding when their reader gives up.
But with `foldAll` changed to ignore its context, every test of `api` and `cases` passes.

## Looser

| Change | Verdict |
| --- | --- |
| A mutant of copying that its story's seed misses is tried with 300 seeds. | Acceptable. It still shows that the checker can catch the fault. It no longer shows that the story catches it with the one seed that CI plays. |
| The mutant "stamped below what it had seen" also turns off the live view's sharing of the roster. | Acceptable. No story is now shown to fail if only the server's own rule is removed. |
| `TestAPhoneKeepsWhatFits…` lets any volume go, where it named the oldest. | Right, since each phone now has its own order. It also demands that every section stays. |
| A store's longest key is 254 bytes, and was 255. | Right, since encryption takes one byte. |

## As strict, or stricter

| Change | Why |
| --- | --- |
| `copies-of-photos-leave-room-for-doses` has a budget of 402,000, and had 400,000. | Tried. At the old budget, two photos and all ten doses are copied, so the lost write was the third photo and no dose. At the new one, letting photos fill a holder still fails the story: no dose of that author is copied. |
| `TestThousandsOfWaitingReceipts…` clears the peak. | Tried. With no pause between looks, it fails. The wait at a peak has its own tests. |
| `TestAMoveThatIsOnlyNamed…` compares with the whole chart. | Tried. One story still expects one order. The other now expects one and not none, which is the safer answer. Plain numbers would not rest on the fold that is being tested. |
| The test of stored summaries makes its own hole. | It makes sure of the state that it always waited for, and drops no comparison. |
| Two chains of a stretch may join. | The design changed. A forged signature on each chain, and every changed bit, are tested. |
| The first word that a write is safe comes at once. | The old checks follow it unchanged. |
| The sleeper's drill has no native phones. | Its limits are the same, and its old scenario is a second test. |
| The drill's judge no longer excuses an author that drops a carried write. | Stricter, with a planted fault. |
| The simulator asks the ledger which charts changed, and `views_settle` replaces `copies_settle`. | The first checks what the summaries now rely on. The second includes the old step. |
| Five ward stories and one story of a copied phone must now pass. | They were expected to fail. Old ward stories are also played with no hubs, as before. |
| Tests give the kit to a stopped, stolen or unreachable server. | Their assertions are unchanged. Without the kit, the tests of theft would pass for the wrong reason. |
| The browser's tests decrypt what is stored. | Otherwise a search for erased text would always pass. The text is first shown to be there. |
| Tests of chunks, of the board's first fold and of paused reads are replaced. | Each has a successor that checks the same thing in the new code. |
| The limit on a large site's redials | It was changed, and then put back. |
