# N1067 and N1068: a later kit's certificate is refused

**Found by** an independent tester (a model). Both came of R7's fix.

**N1067 is fixed.** From the third kit on, a client that had failed six handshakes was shown the inherited chain for twelve more (`kit/refusals.go`). The guide has each device remove its old certificate first, which causes the six.

Only clients that miscount renewals need that chain. Chromium and OpenSSL, which their first message gives away, are now never shown it. Any other gets one try of it after each six failures, and keeps it if it accepts.
The test is `TestAClientThatHasFailedIsSoonShownALeafOfThePresentAuthority`.

| Not chosen | Why, by argument |
| --- | --- |
| Go by the client's alert. | Go sends the same one for an unknown authority and for too long a chain. |
| Change the chain at every failure. | A browser's exception is for the leaf that it was shown, so it might never be shown that one next. |
| One chain for all, with the new authority vouching for the inherited one. | The thief has the inherited key. |

**Cost.** Firefox, Safari or a Go program fails once with the right certificate, if it had failed a multiple of six times. One that had accepted the inherited chain fails six times after its certificate is replaced, where it was twelve.
That is so that a broken connection does not cost it the chain that it needs. Firefox and Safari were not tried.

**N1068.** Each of two rival kits has its own authority, so the loser's certificate verifies no server of the chosen kit. That is as it must be, and the guide now says to replace it.
