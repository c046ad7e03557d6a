# N3001: a silent phone was forgotten once eight others had recorded care

**Found by** an independent tester (a model).

**How it showed.** Another ward's surgeon ordered a drug, eight nurses recorded care, and the surgeon gave the dose out of reach. It was plainly due.

**Cause.** A summary named eight phones and eight wards, and dropped the rest.

**Fix.** It names 48. The rest share one time, which then counts for any phone or ward.

**Test.** `TestAnotherWardsPhoneIsRememberedHoweverManyCareAfterIt`.

**Cost.** Up to about 560 more bytes in a patient's stored line.
