# K51. Apple's devices cannot connect to a server whose clock is far wrong

**Found by** the project's own records. **Open.**

**Cause.** Apple refuses a certificate that lasts over 825 days, and the hello does not say what time the device has. So no one certificate serves a device whose clock may be anywhere.

**What a fix needs.** Another window of dates after each failed handshake. [The options](../clocks-and-certificates.md#certificates) say why that is hard, and there is no Apple device to try it on. Firefox and Safari are still untried.

**What the site says.** The console compares the server's clock with the browser's, from the first run on.

**Test.** `TestSafariTrustsAServerWhoseClockIsFarWrong`, which is expected to fail.
