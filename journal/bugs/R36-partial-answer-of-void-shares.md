# A partial answer of void shares was not asked for again

**Found by** the project's own records.

**How it showed.** A phone that could not read one of a page's shares gave the others, and was not asked for that one until it reconnected. At a closing it could not erase itself meanwhile.

**Cause.** Only an empty answer counted as unanswered.

**Fix.** Whatever an answer leaves out is asked for again every 30 s, while the phone says that it has it.

**Test.** `TestVoidSharesThatAnAnswerLeftOutAreAskedForAgain`.

## Pieces that only the closing server had

Symbols that the closing server had taken went with it, if it was lost. They are of a page that was written off or void, and too few to give any record until a lost phone turns up.

| Attempt | Outcome |
| --- | --- |
| Phones keep such shares | Built, and undone. Those phones never erase themselves, which is K37 again: six tests failed, with 16 to 94 KB left on phones that are leaving the site. |
| Phones erase all but those shares | A retired phone deletes its key, so no server could ask for them. Two such phones could also still give up the page. |
| The archive carries them | It is made and checked before the closing, and the symbols come after. |
| Spares copy them | Not built. It would help only a site whose spare is still running, and N99 came of two servers each having some. |
| Fetch them at the write-off, so that the archive has them | Not built. Every site that wrote off a page would fetch all that is left of it, pictures included, and an outsider's checker would have to learn a kind of line that it cannot check. |
| **A file of their own, read back before the phone is released** | Built. Any server of the site takes it in as it does a phone's file, since each share has its own proof. |

**Cost.** One more step at the close, and only at a site that has lost pages. A program that closes a mission must make it too, or those phones wait.

**Tests.** `TestSharesThatAClosingServerTookOutliveIt`, which was expected to fail, and the last two steps of `web/test/losses.test.js`.
