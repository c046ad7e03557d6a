# N770: a FHIR dose that is sent again counts as another

**Found by** reading, while Z4 was fixed. A `MedicationAdministration` that went from `in-progress` to `completed` counted twice towards a daily maximum. One that was sent again as `entered-in-error` still counted as given.

**Cause.** Nothing joined the versions of a dose.

| Option | Verdict |
| --- | --- |
| Raise an alert, and count both | The first fix. It left the answer wrong, and missed `completed`. |
| Drop the earlier version in the drug list | No. Exports, searches and referrals go by what is struck, and would disagree with the chart. |
| Strike every earlier dose under an id | No. A program that uses one id for all would make given doses due again. |
| Strike it only if the drug and the time agree too | Taken, in `record/resent.go`. |

The time may differ if the earlier version was under way within four hours, or be absent if the only such dose is withdrawn. Any other two doses under one id both count, with an alert. A version that staff have corrected takes no part, so a chart on which they had already struck one of the two keeps the other.

**Tests.** `clinic/resent_test.go`, and `TestADoseThatFHIRSendsAgainTravelsOnceOrIsRaised`.

**Cost.** Stored charts with such versions now count one dose. Exports hold a chart's FHIR doses while they fold it. A site that was sent both versions, in two referrals, has an alert until it corrects the first.
