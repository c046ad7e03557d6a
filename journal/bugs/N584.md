# N584: small faults that testers found

Two testers (models) found them, and none lost a record. The one that is still open is now [N600](N600.md).

| What happened | Fix | Test |
| --- | --- | --- |
| A referred patient was scanned at the gate before their file came. Their wristband then opened a chart with no allergies and no warning. | That chart gets a task, due at once, which names the other. | `TestAChartWithThePatientsWristbandGetsOnlyATaskThatLeadsToTheirs` |
| A server died just after it restarted with the new kit, and its spare finished the change. It stayed revoked. | A change revokes no server that has opened a term with the new kit. [N601](N601.md) is what is left. | The story `kit-change-is-finished-by-another-server` |
| `refer` and `admit` took a reason or a ward of 100,000 characters. `phone app` took an unknown `--zone`, and a folder that was in use. | Each is refused. | `TestMistakesAreNamedAndHarmNothing` |

**Why the referral is not put on the nameless chart.** Two sites' wristbands can have the same numbers, and in a mass casualty many charts have no name. A wrong guess would give a stranger that patient's blood group.
The task is written whatever the names are, since one name can be spelt in two scripts.

**A story with cloned phones that never settled** was no fault of the engine. It cloned a phone, and later restored one of the two devices from an old backup. The server had heard that device, and cannot tell a wiped one from one in a locker.
So the site was `whole`, but only as of that device's last report, and the script waited for that time to advance. Once the device was written off, it did.

**Queues and beds** had 130 of 450 charts uncounted after a minute, and had never been seen to finish at that size. That run kept leaving the screen, and the app counts only while it is in use.
Left open, with the processor slowed 3.4 times on a loaded machine, it counted all 447 in 25 s. That is one run. Promise 5 states the wait.
