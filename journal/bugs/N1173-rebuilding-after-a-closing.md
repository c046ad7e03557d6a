# N1173: a server that restarted after a closing said `rebuilding`

**Found by** an independent tester (a model). With a phone away, step 3 of closing was then refused.

**Cause.** The roll call waits for most phones, or for five minutes. Once those in reach have erased themselves, the roster has only those that were away.

**Fix.** It does not wait if the mission is closed and the server holds all that was archived. The state is then `caught-up`, and names the unheard phones. A blank replacement still waits, as does a site that has enrolled a phone since.

**Test.** `TestARestartAfterAClosingWaitsForNoPhoneThatHasYetToEraseItself`. It failed before.

**Wrong guess.** The first version also looked for phones that had joined since, but an enrolment already ends a closing.

**Cost.** None found.
