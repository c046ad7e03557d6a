// Package handover is the file in which a phone that cannot come sends all that it holds. It builds for a browser.
//
// Only the site's servers can read it (lock.go), even a replacement that the phone has never met. The phone signs it, since its outbox has
// no seal. It is a stream of records, so that a server needs little memory however much the phone holds.
//
// # The format
//
// A file starts with `lifeboat handover 1\n`, the site's key, and the file's own 32-byte key in a NaCl sealed box (X25519).
// After a revocation it is `lifeboat handover 2\n`, the site's key, a byte that counts the boxes, and a box for each reader:
// the site's key and each server's that is not revoked, in Montgomery form. Then come records, each a 32-bit big-endian length
// and a NaCl secret box of CBOR. Its nonce is the record's number from 0, as 64 bits big-endian, and 16 zeros. The records are
// these:
//
//   - The first: `[phone's key, Unix milliseconds, roster pieces, checkpoints, signature]`. The signature is over
//     `lifeboat 1 handover\n` and `[all that precedes the records, this record with a signature of zeros]`.
//   - `{1: run}`, `{2: share}`, `{3: writes}`, `{5: [stretch, whether it has a rival]}`: In that order.
//   - `{4: [unreadable]}`: The end.
//
// A device that has been enrolled more than once saves `lifeboat handover 3\n`, then such a file for each enrolment, each after
// its length in 64 bits, and then a length of zero.
//
// For the first form, the private key is HKDF-Expand-SHA-256 of the site's copy key, with `lifeboat 1 handover key`. The first
// server that finds none on the roster puts the public key there, in hex, as the setting `handover-key`.
package handover
