// Package kit holds a site's root secret and all that follows from it: the site's key, its TLS
// authority, the key of its encrypted copies, and the identities of its servers.
//
// # The kit's text
//
//	Lifeboat kit 1  # Ridgeback
//	GHC2 0001 081G 8186 0W40 J2GB CR3X
//	1G6G W3RG 2491 650N 2RBH G68T QYWM
//	3CE1 T7GZ 39MT 70C0 D596 JS37 Y7QH
//	CNH6 2RVB YT8E RGWF 0000 0000 58AT
//
// The code is the CBOR array `[seed, founded, name, hosts]`, then the first 4 bytes of its SHA-256, then zeros, in Crockford's
// base 32. A row has 15 bytes in 24 characters. Its last 4 characters are the first 20 bits of SHA-256(the row's number from
// 0, as one byte ‖ those 24 characters).
//
// Each key is 32 bytes of HKDF-Expand-SHA-256 of the seed. The example's seed is the bytes 0 to 31.
//
//   - The info `lifeboat 1 site key` gives this key: Ed25519 seed. In the example: public key
//     `925767dfa30dc1cc5673fbfca4a8216664dc5038c212a79b2fcf389a21b2ad87`.
//   - The info `lifeboat 1 copy key` gives this key: XChaCha20-Poly1305. In the example:
//     `01c2ead33e21c56243f6e8468350e0de2aa2ffde02ed0d8abdae4b0d78f5918a`.
//   - The info `lifeboat 1 tls authority` gives this key: P-256 scalar; signs by RFC 6979. In the example: certificate's
//     SHA-256 `0cbbf17da4d2b7f17bbf8d5831cdcb14171e34a05b00051b3d4454fca74c3e31`.
//
// A kit that replaces another has a second array before the checksum: `[site's key, lineage, earlier copy keys, [TLS root's
// public key, its signature, intermediate's seed, its signature]]`. From a site's third kit on, `true` follows that, unless
// 0.7.0 issued the kit. It says that the kit renews the TLS authority.
//
// # Keys that follow from the copy key
//
// Each key is HKDF-Expand-SHA-256, with `lifeboat 1 ` before the info.
//
//   - A server's disk key comes from the copy key. Its info is `disk key`.
//   - A file's key comes from the disk key. Its info is `file ` and its name.
//   - A renewed TLS authority's key comes from the copy key. Its info is `tls issuer`.
//   - The dealer's seed comes from the copy key. Its info is `dealer's seed`.
//   - The unlock secret, which every phone has, comes from the dealer's seed. Its info is `unlock secret`.
//   - The secret of the phones whose numbers' first D bits make N comes from that seed too. Its info is `group N at depth D`.
//   - One server's unlock key comes from either kind of secret. Its info is `unlock key ` and its public key.
//
// # A server's identity
//
// The root secret never reaches a server's disk. The file `identity` has the server's own key, which the kit has signed, an
// intermediate TLS certificate with its key, and the copy key. So a server restarts, changes its address and renews its
// certificate without the kit. Each intermediate repeats the root's name constraints, for clients such as Java that do not
// read a root's.
//
// A locked identity is `lifeboat locked identity 1\n`, a checksum, and CBOR: the certificates and TLS keys, a credential, and
// the AES-256-GCM of the copy key and the signing key under the unlock key of each group that has no revoked phone. The
// handover key, the directory key and the keys of copies all follow from those two. After a change of kit it also has the
// earlier copy keys and, for a while, the same boxes under each earlier kit's secrets.
//
// # Certificates and wrong clocks
//
// Chromium and Firefox, on Android or a computer, get a leaf certificate that is valid at all times. Browsers on an iPhone or
// iPad, Safari and programs get one that lasts 820 days, from about 400 days before the server's clock. That fails if the two
// clocks are over 13 months apart, so an address that has failed six handshakes gets the other kind, which Apple's rules allow
// too. A server whose clock is older than the kit goes by its newest stamp. A blank one has none, and makes a leaf for the
// kit's first 760 days. Only Chromium has been tried.
package kit
