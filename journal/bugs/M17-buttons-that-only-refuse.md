# M17: four faults of the screens

**Found by** independent testers (models), with no script.

| What happened | Cause | Fix | Test |
| --- | --- | --- | --- |
| Readers and holders were offered buttons that only refused. | Each screen decided for itself. | `careButton` is hidden where it cannot work. The refusal stays behind it, for a role that changes under a screen. | `roles.test.js` |
| A revoked phone stayed among the ticked ones. | Its box went, and its name stayed in the set. | It leaves the set. | `roles.test.js` |
| New address took port 99999. | Go's parser of URLs takes any digits. | The port must be from 1 to 65535. | `service/app/app_test.go` |
| The alarm pushed the PIN pad off a screen of 780 px. | The lock screen kept its logo and full size. | It is compact under an alarm. | `alarm.test.js` |
