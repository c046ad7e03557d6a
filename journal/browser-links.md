# Browsers reach hubs by WebRTC-direct

## The problem

Native phones copy their writes to each other while there is no server. Most phones are the app in a browser, which can neither listen nor open a
TLS socket of its own. Its writes had one copy. Any link must work with no internet and no server, in an app that was closed when the server died.

## Transports

These were tried with Chromium in network namespaces.

| Way | To connect | Verdict |
| --- | --- | --- |
| WebRTC-direct, to `pion/webrtc` | 143 ms | Chosen. Its certificate can last for ever. |
| WebTransport, with a certificate's hash | 12 ms | The certificate must last under 14 days, and a team can be away for that long. |
| `wss`, under the site's authority | | A browser would take that phone for a server. |
| Browser to browser, signalled beforehand | | The link outlives the server, but not a restart or 45 s of silence. |

## Decisions

**It is only a transport.** The engine's choice of hubs, proofs and holding are the same in a browser, and so are its rules for syncing before it
acknowledges, for handover files and for retiring. A worker has no `RTCPeerConnection`, so the page holds the connection and passes bytes through a `MessagePort`.

**The fingerprint is one more of a hub's addresses.** The core treats those as opaque, so lists, crews and the stored hubs all carry it unchanged.
It takes 56 bytes a hub. Joined to each address, it would take up to 176.

**The certificate is made from the phone's key.** A file would be one more thing to lose, and to erase. ECDSA signs deterministically (RFC 6979) when it is given
no randomness. A test pins one fingerprint, in case a later Go encodes the certificate differently.

**Proofs cover both fingerprints,** since a browser shows no exporter. The hub takes any certificate from a browser. A relay must use its own, so its two links have different bindings.

**Each caller's packets are a connection of their own.** `pion/transport/udp` splits the socket by remote address, so the TLS listener's lobby applies before any WebRTC code
reads them. With pion's shared multiplexer, those limits would have had to be written again. After 3,000 strangers' checks, the 512 sessions in the lobby took 63 MiB, and all their
goroutines had ended 23 s later. The lobby evicts by IP address, which UDP does not prove. So someone who forges many addresses can keep new browsers out, though not native phones.

## Measured

`web/test/speed/copies.js`, six runs, in a network namespace with no default route. One hub and two browsers shared three busy cores with other tests. There was no radio.

| From the write to copied | |
| --- | --- |
| Made as the server dies | 0.87 to 1.03 s, of which 0.5 s is the wait before a phone dials |
| The next 100: the median, and the longest | 47 to 59 ms; 314 to 388 ms |
| Made as a restarted app is unlocked | 23 to 329 ms. It dials while the PIN is typed. |

| Size | Before | After |
| --- | --- | --- |
| The binary, not stripped | 39.2 MB | 44.9 MB |
| The app's module, compressed | 2,871 kB | 2,894 kB |

That left 6 kB under the module's limit. Turning off inlining in our own packages saved 125 kB, but would slow the fold by an amount that we did not measure. Two short patterns in `clinic` were the
only users of `regexp`. Writing them out saved 89 kB, and each agreed with its pattern on two million random strings. The module is now 2,808 kB.

## What we got wrong

- **We expected a hub's restart to end its links.** UDP has no reset, and the hub learns the ICE password from the packet, so the new process answered the old link's checks. With only one hub, a write
  took 16 and 24 s to be copied. The hub now ignores checks that bring no handshake within 2 s, and the same write takes 10 to 11 s. Refusing a first check that nominates its pair would
  be quicker, but would shut out any browser that nominates at once. With other hubs running, killing the first delayed no write noticeably.
- **The lock screen said "all records saved" on a holder.** The manual tells staff to go by that before they clear a phone. It now counts carried writes.
- **The banner grew by a line at each write,** until that was copied, and moved the buttons below it. A phone that is in touch now counts a write there only after 2 s. The write's own label is always current.
- **A site's only hub was never counted as reached,** because only listeners tried each other. Browsers now try it.

## Not settled

- An idle link carries 1.7 datagrams a second. With 150 open apps on two hubs each, that is about 500 a second, and each crosses the air twice. The drill's stand-ins for browsers use TLS,
  so its airtime leaves this out, and the larger handshake too.
- Firefox, Safari and real handsets are untested.
