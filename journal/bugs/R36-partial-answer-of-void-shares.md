# A partial answer of void shares was not asked for again

**Found by** the project's own records.

**How it showed.** A phone that could not read one of a page's shares gave the others, and was not asked for that one until it reconnected. At a closing it could not erase itself meanwhile.

**Cause.** Only an empty answer counted as unanswered.

**Fix.** Whatever an answer leaves out is asked for again every 30 s, while the phone says that it has it.

**Test.** `TestVoidSharesThatAnAnswerLeftOutAreAskedForAgain`.

**Still open.** Symbols that the closing server has taken go with it, if it is lost. Passing them to a spare was not tried. `TestSharesThatAClosingServerTookOutliveIt` is expected to fail.
