// Package peer lets a site's servers learn, at first hand, which of them is stamping.
//
// A server posts its signed claim to another's Path, and is answered with that one's. The answer is signed
// together with the TLS connection's binding, so it cannot be replayed or relayed. The posted claim is not, so it
// counts only as an introduction: the receiver asks at that address for itself.
//
// # A claim
//
// Twice a second, a server posts a signed claim to `/peer` at each address that it knows, and is answered with the other
// server's claim.
//
//	{"claim":{"process":"…","url":"https://192.168.1.10:7443","leading":true,"term":"8589934597"},
//	 "key":"…","cert":"…","signature":"…"}
//
// Its fields are these:
//
//   - `process`: Random at each start. It tells a server from a running copy of its folder.
//   - `url`: The address that the server gives to phones.
//   - `leading`: It takes phones, and its disk has just completed a sync.
//   - `term`: The term that it is stamping in, as a 64-bit decimal; `"0"` if none.
//   - `phones`, `had_phones`: How many phones have spoken to it in the last 5 s, and whether any has since it began to lead.
//   - `machine`: Its host's name, by which operators know it until they give it another.
//   - `mirror`: Present, and true, if it never takes over.
//   - `protocol`: The version that it speaks to phones.
//   - `standby`, `verdict`: It is a standby; and, in a leader's answer to one, that standby's state. Any revoked server is
//     answered `revoked`, which its `status` and console then show.
//   - `lock`: 1 if its disk yields to the secret of any kit so far, and 2 if only to its own kit's. It is absent while the key
//     is on the disk. Spares, mirrors and standbys lock theirs as their leader has.
//   - `disk_failed`: Present, and true, while its disk refuses writes.
//   - `key`, `cert`: The server's Ed25519 key, and the kit's signature of it, in base64.
//   - `signature`: Over `lifeboat 1 peer claim\n`, 32 bytes of binding, and the bytes of `claim`.
//
// In an answer, the binding is the TLS connection's `EXPORTER-Channel-Binding`, so the answer cannot be replayed or relayed.
// In a question it is all zeros, and the claim counts only as an address to ask at.
//
// A server steps down only for an answer that is under 1.5 s old, from a server of its site that is not revoked. When a phone
// tells it of a higher term, it opens a term above that one and goes on.
//
// # Who leads
//
//   - A spare takes over after 3 to 3.7 s of its leader's silence. A pause of its own counts as half a second at most.
//   - A leader falls silent 2 s into a sync of its disk. For a minute after a slower sync that did end, it allows twice that
//     time, up to 15 s.
//   - A spare also takes over once more phones have come back to it a second time than the leader has, or when a phone shows
//     it that the leader is revoked.
//   - A server that starts asks at every address on its roster for up to 1 s. If one is stamping, it hands over what that one
//     lacks, and becomes its spare.
//   - A leader looks for others every 1.5 s while a phone is unheard, and every 6 s while one is away. It asks by multicast
//     DNS, and at any address that a phone has found or been given.
//   - When two leaders meet, the one with fewer phones hands over. With equal numbers, one that has had no phone yields, and
//     then the one with the lower term.
//   - A standby takes over once it finds no server and a phone has waited 2 s at it. It leaves the lead to a spare, or to a
//     server that is starting, for up to 15 s. A phone dials a standby only after 2 s with no server.
package peer
