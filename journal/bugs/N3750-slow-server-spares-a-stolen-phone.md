# N3750: a slow server's revocation spared a stolen phone or token

**Found by** a review of [N3603](N3603-earlier-revocation-kills-the-new-phone.md), and shown in simulated time. Phones do not correct a server that is under two minutes out. A phone or token that was made just before a slow replacement revoked its name then passed for the later.

**Cause.** It had to be later by both term and time, but a term's number comes from the same clock.

**Fix.** A revocation takes the later of its server's time and the phones' middle one, and an enrolment or a token the earlier.

**Tests.** `TestAStolenPhoneAndTokenAreNotSparedByOneServersClock` and `TestAStoredSignOutEndsAnEarlierTokenWhateverOneServersClock`, for nine pairs of clocks.

**Cost.** A phone that is enrolled just after an unheard revocation can be revoked, with a clash listed. If a server and most of its phones are wrong alike, nothing can tell.
