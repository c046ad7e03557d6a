// Package direct is what both ends of a WebRTC-direct link must agree on: how a hub's address is written, how messages
// are framed, and what ties a proof to one link. It builds for a browser, so it imports no network code.
//
// A browser reaches a hub in these steps:
//
//  1. A native phone listens on the UDP port with the number of its TCP port. Its certificate is made from its key, so it is
//     the same after a restart.
//  2. It adds `webrtc=PORT/FINGERPRINT` to its addresses. The fingerprint is the certificate's SHA-256, in unpadded base64url.
//     The app stores that with the server's list.
//  3. The app writes the hub's answer for itself, with its own ICE password as the hub's user name and password. The hub reads
//     those from the first packet.
//  4. Both open data channel 0. Each message follows its length, in four big-endian bytes, and that stream is cut into chunks
//     of up to 16 KiB.
//  5. Their proofs cover the browser's fingerprint and then the hub's, in place of a TLS exporter.
package direct
