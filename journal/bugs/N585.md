# N585: an outside system was taken to know of records that were still on a phone

Fixed. An older bug's script showed the first case: its set-up waited for an alert, which never came.

An outside system is shown no chart, so the fold takes it to know of whatever came before its write. But an outage's records are folded in the order of their writing.
One that waited on a closed phone therefore came before an outside write that could not have known of it.

| What waited on the phone | The outside write | The chart, with no alert |
| --- | --- | --- |
| An allergy | A split | Left the allergy with one of the two patients |
| A merge | A split | Gave one of them the merged wristband's allergy and blood group |
| A merge | A discharge of the duplicate | Took the patient off the board, and ended their orders |
| A merge | A guessed age on the duplicate | Replaced the known age |

The first fix mended only the first row. A test of each other rule with the same assumption then failed, which gave the other three.

**Fix.** All four go by `Record.SentFromOutsideAfter`, which also needs a server to have had the earlier record.

**Tests.** `internal/clinic/outsiders_test.go` has one for each row. The judge of clinical truth had found none of them.
