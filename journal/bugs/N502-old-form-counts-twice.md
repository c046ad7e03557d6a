# N502. A form that is sent again after 512 later ones are safe counts twice

**Found by** a review of the manual, which stated it as a limit (L10). **Fixed.**

**It showed** when a program fed `phone run` a long file again from its start. The API's keys have no such limit.

**Cause.** An event's id is its phone, boot and counter, so only the phone's own list ties a form to its event. The list had 512.

**Attempt.** I took the limit off the list, and the test below passed. But each form takes 109 bytes that nothing frees. After 7,000 forms, a phone with a budget of 183 kB held 807 kB, which breaks the promise
that a folder stays within its budget. At the brief's rate it is 10 MB a phone in six weeks, and each new form is compared with all the others. It was not kept. A longer list only moves the limit.

**Fix.** The phone keeps every form, in 48 bytes each. [Forms and the outbox](../forms-and-the-outbox.md) has the design, and why the server does not do it.

**Test.** `TestAFormCountsOnceHoweverManyFollowIt`.
