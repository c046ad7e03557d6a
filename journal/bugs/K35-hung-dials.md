# K35. On links that often hang, a write can stay local for most of a minute

**Found by** the project's own records. **Open.**

**Cause.** A dial whose handshake hangs takes 10 s, and no second one is made to that address meanwhile. A few in a row add up.

**What stands in the way.** Racing a second dial adds handshakes just when a storm of them has filled a slow channel; see [cut links](../cut-links.md). No fix has been tried since.

**Test.** `TestOneHungHandshakeDoesNotKeepAPhoneFromALiveServer`, which is expected to fail.
