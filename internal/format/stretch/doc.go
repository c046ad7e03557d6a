// Package stretch is the form in which one phone's writes travel and wait on other phones while there is no server.
//
// A stretch is consecutive writes of one boot. Their author hashes them into a chain, and signs only the chain's last value:
//
//	head(n)   = event.Link(head(n-1), SHA-256('W' ‖ the canonical bytes of write n, less any blob))
//	signature = Ed25519 over [the site's key, the id of the last write, head(last)]
//
// A stretch carries the head from before its first write, so it can be checked with no earlier write at hand. An author may
// begin a chain at any write, from a head of zeros. Where one stretch goes on from another, anyone can join the two and keep
// only the later signature. A holder thus stores two thousand writes under one signature, though each came with its own.
// Where the author began a new chain, the joined stretch keeps the earlier signature too, in a Break.
//
// # The bytes of a stretch
//
//	stretch = [[phone, boot, from, to], the head before it or null, index, bodies, locked, signature, breaks]
//
// The signature is over `lifeboat 1 stretch\n` and `[site, phone, boot, to, head(to)]`.
// A holder that joins two chains keeps a break for that place: `[the last counter of the earlier,
// its signature, the head before the later or null]`. `locked`, if it is there, is a sealed key, a nonce, and `[index,
// bodies]` in a NaCl secret box. The sealed key is a NaCl sealed box of `stretch` and the key's 32 bytes, for the handover
// key. The same for a rescue key follows, and then `spare key`, if the holder has one.
//
// A bundle is `[stretches with no writes in them, index, bodies]`. A holder may leave out the start of a stretch, and give the
// head at that point.
//
// A holder's proof that it has stored a stretch is the first 16 bytes of HMAC-SHA-256 of `[site, holder, range, head]`. Its
// key is HKDF-SHA-256, with `lifeboat 1 holding\n`, of X25519 between the two phones' keys.
package stretch
