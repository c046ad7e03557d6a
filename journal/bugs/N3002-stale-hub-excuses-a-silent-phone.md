# N3002: a hub that had been cut off excused a phone that was silent in use

**Found by** an independent tester (a model).

**How it showed.** An app said whom to ask. The server died, the app reached a far hub, and the dose became plainly due there and on a replacement.

**Cause.** The app dropped the server's silences, and the hub had an older row that said the phone was put away.

**Fix.** A silence has the number of the phone's newest row. The app's table refuses older rows, and tells its next hub or server to. Any peer's word is enough for that, since it can only add doubt. An app that is ended before it has saved the list does not remember it.

**Test.** `TestAHubThatWasCutOffDoesNotExcuseAPhoneThatWasTakenOutSince`.

**Cost.** One number in each silence of a list, which is sent only when those change. One entry for each such phone, to a server of a new term.
