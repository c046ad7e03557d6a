# N1124: wget never verified after a third kit

**Found by** an independent tester (a model). **Fixed.** 0.7.0 does not have it.

**It showed** as 50 failures in 50 tries, with the site's first certificate.

**Cause.** GnuTLS refuses the renewed chain under that certificate, as Go does. But wget verifies after the handshake, so the server counted no refusal, and never showed it the inherited chain.

**Fix.** From the third kit on, a connection of wget's that ends with no request counts as a refusal (`kit/refusals.go`). Other clients' do not, since browsers open connections that they never use.
The test is `TestWgetIsShownTheInheritedChainOnceItHasHungUpSixTimes`.

**A wrong guess.** The first draft knew GnuTLS by encrypt-then-MAC, which wget 1.21.3 did not send. The test now has the extensions of a captured first message.

**Cost.** With the first certificate, wget fails six times after each start of the server, as a Go program does. Other versions of wget were not tried.
