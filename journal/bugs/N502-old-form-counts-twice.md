# N502. A form that is sent again after 512 later ones are safe counts twice

**Found by** a review of the manual, which stated it as a limit (L10). **Open.**

**It shows** when a program feeds `phone run` a long file again from its start. The API's keys have no such limit.

**Cause.** An event's id is its phone, boot and counter, so only the phone's own list ties a form to its event. The list has 512.

**Attempt.** I took the limit off the list, and the test below passed. But each form takes 109 bytes that nothing frees. After 7,000 forms, a phone with a budget of 183 kB held 807 kB, which breaks the promise
that a folder stays within its budget. At the brief's rate it is 10 MB a phone in six weeks, and each new form is compared with all the others. It was not kept. A longer list only moves the limit.

A fix would put the form's hash in the event, as the API does with its keys, and have the server drop the repeat. That changes the stored format and the protocol.

**Test.** `TestAFormCountsOnceHoweverManyFollowIt`, expected to fail.
