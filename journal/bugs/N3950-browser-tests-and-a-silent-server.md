# N3950. Browser tests failed if their server stood still under a form

**Found by** a hunt that paused some of a test's processes at random, in `presses`, `mission` and `care`. **Fixed** in the tests.

**It showed** as a form that stayed open, saying that it had not been able to check the chart with the server.

**Cause.** A form waits 3 s for its server and then rightly warns. Every test that recorded an order, a dose or a transfusion assumed an answer.

**Fix.** `Phone.submit` presses Record and waits for the check. If the form says that it had no answer, and the running server has itself logged that it stood still,
the warning is cleared unanswered and the form is checked afresh. Any other warning stays, so a form that always warns still fails.
A phone with no room did not get its link back after the stall, so the step in `presses` that waits for room records a note, which needs no answer.

| What we tried | Result |
| --- | --- |
| Pressing "I have checked" whenever it shows | Not tried: it would hide a needless warning |
| Waiting for the phone's next list before the second check | It never came, since the app takes no list under a form |
| Waiting until the phone is online | Chosen |

**Test.** We stopped the server for 3.3 to 5.3 s at the first press on every form. `presses` and `mission` failed before. They, `care`, `bedside`, `charts` and `doses` passed after.

**What is left.** One step of `shift` expects a warning of a bed that a colleague took a moment before, and a server that stands still just then cannot give it.
Forms in other languages, and a silence that the server does not notice, are not allowed for.
