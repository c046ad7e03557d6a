# N572: a phone that was copied while it was revoked is taken for one device

Open. Simulator seed 1205379.

A revoked server's unseen revocation of a phone holds until an operator dismisses it. If that phone's folder is copied to a second device meanwhile, the two take turns on one line of the roster. After the dismissal
the server hears the first that dials, and says `caught-up` without naming the other, whose write is not in the history. Nothing is lost.

The cause has not been confirmed in the code, and 0.6.0 was not tried. The test is `TestBothDevicesOfAReinstatedPhoneAreAwaited`.
