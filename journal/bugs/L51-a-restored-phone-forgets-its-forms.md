# L51. A restored phone records a form again (open)

**Found by** the project's own records.

**It shows** when a phone takes a form, is restored from a backup that was made before that, and is sent the same form again. The chart then has both records.

**Cause.** Only the phone's own disk ties a form to its write. No record, server or other phone has the form's id.

**Why no fix is possible in the present formats.** The restored phone has the same inputs as if the form were new, and must then take it, since care does not wait. So could a server tell them apart later? It sees two writes with equal bodies and different ids, which promise 2 says are two events.

| Option | Why not |
| --- | --- |
| Derive the write's id from its form | An id is a boot and a counter, on which the phone's order and the search for its gaps rest. |
| Refuse unknown forms once a server has called the phone a copy | Every new form is unknown too, so the phone could record nothing. |
| Drop a write that equals one from the lost boots | A second, true dose of the same amount would be lost. |
| Put each form's hash in its record, and have servers and charts drop the repeat | It would work. It is a new field of about ten bytes that do not compress, in every record, and a new rule of history. |

**Test.** `TestAFormThatIsSentAgainToARestoredPhoneCountsOnce` is expected to fail.
