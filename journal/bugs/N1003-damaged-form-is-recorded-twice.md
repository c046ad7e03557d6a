# N1003: a form whose outbox record was damaged was recorded twice

**Found by** an independent tester (a model). 0.7.0 has it too.

**How it showed.** A dose with a form was copied, and its record was then damaged. Its caller sent the line again, and the chart had two doses.

**Cause.** `outbox.recorded` took a listed form with no record for a new one. That was right after a power cut, and wrong after damage.

**Fix.** A form is now listed after its write is stored, so only damage leaves one without the other. Each such write also has a small second record: its id, time, links and digest.
With that, the line that is sent again makes the very same event (`phone/headers.go`). If that record is lost too, or the line differs, it is refused, with what to do.

| Option, not built | Why not |
| --- | --- |
| Always refuse | A write that no other device has would need a person, where sending it again used to be enough. |
| Use the first id with a new time | It would be a rival of the holders' copy, and wait for review. |
| Keep only the time, in the list of forms, which is stored twice | That outlives more damage. But the event's other fields would differ, and a server that has only its index would refuse it. |

**Tests.** `TestAFormWhoseWriteIsDamagedBecomesTheSameWriteAgain` and `TestAFormWhoseDamagedWriteCannotBeMadeAgainIsRefused`.
`TestAFormWhoseWriteThePowerCutTookIsTakenAgain` used to delete a record, which is damage. It now cuts the power, 200 times.

**Cost.** One more record, of about 150 bytes, for each unsafe write of `phone run` that has a form. The app stores none.
The two records are neighbours, so a bad sector usually takes both. That form is then refused even if no other device has its write, as is one whose damaged write was made before the upgrade.
