# N350. A phone with an unreadable file refused every new form

**Found by** an independent tester (a model). It came with the fix of N161. **Fixed.**

**It showed** after 3,500 forms had been written in an outage and had all become safe. The next start had one old file unreadable, and refused 40 of 40 new doses, as did the start after.

**Cause.** The forms' marks were in 32 lists of at most 84. A list that overflowed was stored as unknown, which refused every form, and was not stored again as it shrank. Marks that were stale when a start with read errors took them in stayed for as long as the file was bad.

**Fix.** There are as many lists as the forms need, so none is ever unknown, and a list is stored whenever it changes. To store a list as it shrank, and no more, would still have stopped care during the backlog. A refused write's mark now goes with it too.

**Test.** `TestAPhoneWithAnUnreadBacklogRecordsNoneOfItTwiceAndTakesNewForms`. [A full list of forms](../forms-and-the-outbox.md) has since replaced the marks.

**Cost.** The manifest, which is written at each sync, has about 4.6 bytes for each form that is remembered: 2.4 kB as a rule, and 46 kB with 10,000 unsent. Each form costs two records of about 90 bytes in the log.
During a start with read errors, a new form is refused if its mark is another's: one in 8 million as a rule.
