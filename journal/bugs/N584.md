# N584: small faults that testers left open

Open. Two testers (models) found them. None has a test yet, and none loses a record.

| Where | What happens | Meanwhile |
| --- | --- | --- |
| Referrals | A referred patient who is first scanned at the gate, with no name, gets two charts. Their wristband opens the one without the allergies. | The app says to merge them. |
| Wristbands | Cyrillic М-2 and Latin M-2 are two patients. To fold them would merge stored charts. | The app matches one to the other if it knows of it. |
| Changing the kit | A server dies just after it restarts with the new kit, and its spare finishes the change. It stays revoked, even when given that kit. | Give it an empty folder. |
| Queues and beds | At Ridgeback's size on a slow phone, 130 of about 450 charts were uncounted after a minute. | The screen says so. |
| Bad input | `refer --reason` takes 120,000 characters. On an earlier build, `phone app` took an unknown `--zone`, and did not exit on a folder that `phone run` was using. | |
| Copied phones | One seed of a story with cloned phones never settles. So it is on 0.6.0 too, and the cause is not known. | |
