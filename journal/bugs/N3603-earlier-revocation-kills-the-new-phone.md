# N3603: an earlier revocation shut out a carer's new phone

**Found by** an independent tester (a model), in the fix for [S17](S17-act-confirmed-and-dropped.md). The operator revoked a phone on a server that was cut off, did so again on its spare, and enrolled her new phone. When the cut healed, the new phone was revoked, and no clash was listed.

**Cause.** The cut-off server had the higher term, and an enrolment had to be later by both term and time.

**What would not do.** Sparing each enrolment whose server knew of a revocation of the same phone brings S17 back. If the night shift missed both that revocation and the new phone, the records are the same, and only the times differ.

**Fix.** The enrolment is spared if it is also later by the clocks, which now include the phones' ([N3750](N3750-slow-server-spares-a-stolen-phone.md)). The revocation that gave way is listed as a clash. Where the revocation stands and the enrolment may be later, the enrolment is listed. The same goes for tokens.

**Tests.** `TestARevocationThatWasRepeatedOnAnotherLeaderSparesTheNewPhone` and `TestAnEnrolmentThatMayBeLaterThanItsRevocationIsListed`.

**Cost.** A true theft is listed as a clash too, if the unheard phone was enrolled within five minutes of the revocation, or has no time.
