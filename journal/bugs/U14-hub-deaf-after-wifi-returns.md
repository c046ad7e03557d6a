# U14: an Android hub did not answer browsers after the Wi-Fi returned

**Found by** a review, and shown on the engine by an independent tester (a model). It has not been seen on a phone.

**Cause.** Android ties a socket to one connection to the Wi-Fi. The socket for browsers was tied once, when it opened. The sockets for mDNS were opened again only if a poll saw other addresses, so they missed a return within a second.

**Fix.** `lan.Generation` changes whenever the shell names a network, and both owners then open their sockets again.

**Also changed, by reading alone.** A saved file is opened with `wt`, since `w` may keep the end of a longer one. A change of language, font size or density no longer remakes the activity under an open form.

**Test.** `TestTheSocketForBrowsersIsTiedToEachNewConnectionToTheWiFi`.
