# K51. Apple's devices could not connect to a server whose clock was far wrong

**Found by** the project's own records. **Fixed** by Apple's published rule. No Apple device has been tried.

**Cause.** Apple's devices were always shown a leaf of 820 days, placed by the server's clock, and a hello does not say what time the device has.

**The wrong guess** was that Apple refuses every leaf of over 825 days. [Its rule](https://support.apple.com/103769) is for those whose `NotBefore` is after
1 July 2019, and so is the check in its published source (`SecPolicyServer.c`). The leaf that Chromium gets begins in 1970.

**Fix.** After six failed handshakes from one address, that address is shown the leaf for all time. It keeps whichever kind it accepts, and six more failures change it back.
An app dials again by itself, so that takes it a few seconds.

**What lost.** That leaf for everyone is simpler, but if Apple dropped the exemption no iPhone would connect at any site. Changing after one failure could loop for ever
in a browser that lacks the authority, whose user makes an exception for the leaf that was shown.

**Tests.** `TestSafariTrustsAServerWhoseClockIsFarWrong`, with a real listener and a client that applies Apple's rule. `TestSafariFailsSixTimesAndNeverAgain` allows that client no other failure. `TestAClientThatKeepsRefusingIsShownEachKindOfLeafInTurn`.

**Cost.** With such a clock, a program or a page that does not try again by itself fails six times first, after each start of the server.
