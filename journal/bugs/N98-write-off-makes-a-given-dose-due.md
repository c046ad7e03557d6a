# N98. A write-off made a dose that had been given due again

**Found by** an independent tester (a model). K4's fix caused it, though a page that came back only in its essentials did the same.

**It showed** as insulin due for eleven patients, whose orders and doses were in a lost page.

**Cause.** A snapshot has orders and no doses. Only an early chart allowed for that, and there are none after a write-off.

**Fix.** An open order at a written-off position, with no dose, has `doses_unknown` and no time that it is due. It raises `lost`, so that it is not forgotten.
That goes by the roster, so phones and servers agree.

**Not done.** An order of a page that is here, whose dose was in a lost one, is still due. Its chart says that records are missing.
A phone cannot tell a lost page from a few entries of other charts, and would blank every course of the site.

**Test.** `TestAnOrderOfAWrittenOffPageIsNotSaidToBeDue`.

**Cost.** One more kind of alert.
