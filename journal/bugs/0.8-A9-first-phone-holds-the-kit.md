# A9: one early record left the kit to the first phone

**Found by** a study of the operator's screens. **Fixed.**

**Cause.** The site's first phones were those that joined before its first record. If a patient was registered before the second joined, the first was the only senior phone for three days.
It alone could agree to a change of kit, and once it was revoked nobody could.

**Fix.** Phones that join before the founding count among the first, if that is within three days of the first one. The bound matters: a site that stays small is never founded, and a thief with its kit could otherwise enrol two senior phones in any month.

**Phones keep their own count,** which a thief cannot forge, and each had made its note when there was one senior. So one that joins such a site makes the note again until it sees the founding, for three days at most by its own clock.
Going by the founder's signature instead would need no state, but a stolen founder could then sign first phones for ever.

**Tests.** `TestAnEarlyRecordDoesNotLeaveTheKitToTheFirstPhone`, `TestPhonesThatJoinASmallSiteLateAreNotAmongItsFirst`, and the stories `kit-of-a-site-begun-on-one-phone` and `kit-stolen-with-the-first-phone`.

**Seen, and left.** A thief who forges old enrolments raises the number that a server asks for to three. A site with only two senior phones left must then wait for a third.
