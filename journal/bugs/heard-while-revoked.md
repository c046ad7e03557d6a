# A phone that was let back in passed for heard

**Found by** the simulator, seed 50109360.

**It showed** as a chart that was `caught-up` without that phone's write, just after its void revocation was dismissed.

**Cause.** The phone had handed its outbox over while it was shut out. That went to review, and still counted in the roll call.

**Fix.** A phone that is let back in must be heard afresh.

**Test.** The story `heard-while-revoked`.

**Cost.** None.
