# A TLS authority for each kit

**The problem.** Whoever has a trusted certificate can replace a browser's app ([R7](bugs/R7-false-web-app.md)). A change of kit kept the authority, since a new one would cut off each browser until someone installed it.
A server cannot tell which authority a client has, so one chain must suit them all. The first root allows only one authority beneath it, and its key may be lost.

| Option | Verdict |
| --- | --- |
| A new root, and two intermediates for one key | Argued. OpenSSL follows only the first that it finds. From the third kit on, the thief has that key too. |
| Two leaves, and the other after a refusal | Argued. Half the browsers would show a warning after each restart. |
| Lock the TLS key with the disk | Argued. A browser could not reach a locked server to unlock it, so a restart would need a person. WebRTC needs no authority, but needs a second open port, and does nothing for a stolen kit or the console. |
| A locked server keeps only a leaf for its own address | That address is the app's origin, which is all that the thief needs. |
| **The inherited intermediate is the second kit's authority. Each later key is signed by the one before, under the same name.** | Chosen. |

The first change alters no byte of the handshake: `/ca.crt` gives the intermediate's key in a certificate that signs itself. That key was drawn at random on the server that made the change, so neither the first kit nor another server has it.
Later kits derive their keys, so the paper grows by one byte. That byte tells them from 0.7.0's third kits, whose older servers have no such key.

| Client | First certificate, second kit | First certificate, third kit | Its own kit's, or the second's | A later kit's than the server's |
| --- | --- | --- | --- | --- |
| Chromium (only its own kit's), OpenSSL, Java 17 | Accepts | Accepts | Accepts | Refuses |
| Go | Accepts | After six refusals | Accepts | Refuses |

RFC 5280 does not count an authority that has its issuer's name against the root's limit. Go does, and so, from memory, does Firefox. After six refusals an address is shown the inherited intermediate's leaf, as with wrong clocks.
Firefox and Apple's devices were not tried.

**Cost.** Each change after the first adds a certificate to a browser's handshake. Java by default takes ten, so it would refuse the tenth change's. From the second kit on, the certificates have one name, so the old must be removed before the new is installed.
