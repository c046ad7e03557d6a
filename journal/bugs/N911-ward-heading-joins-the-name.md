# N911: a department joined a carer's name

**Found by** an independent tester (a model). The fix of Z12 caused it.

**How it showed.** Under the heading "اسم القسم", the department became part of the name.

**Cause.** Any heading that begins with the Arabic for "name" was a name.

**Fix.** A ward's heading is never a name's.

**Test.** `enrolment/carers_test.go`.
