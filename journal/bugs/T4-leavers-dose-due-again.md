# T4: an app lacks a leaver's saved dose, and says Due

Fixed. An independent tester (a model) found it.

**How it showed.** A nurse saved a dose while a colleague's app was closed. Her phone was retired, revoked or written off, and the server died. The colleague's app said nothing.

**Cause.** An app learnt of saved records that it had missed only from phones that were still expected.

**Fix.** The roster says how far the history had got when a carer's phone last left a ward, and the app says that it lacks records unless its charts reach that. A write-off and a change of ward now record the position too. A change of ward had the same fault.

**Test.** `TestAnAppThatLacksALeaversDoseSaysSo`. It fails on 0.7.0.

**Cost.** About 20 bytes in those roster records. Older ones have no position. The position is the site's, so an app that was closed then is in doubt even if the leaver wrote nothing.
