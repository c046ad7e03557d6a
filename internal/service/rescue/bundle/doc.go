// Package bundle is all the records on one phone, without its key, as one file. It builds for a browser,
// whose store cannot be read from outside.
//
// The file is `lifeboat rescue 2\n`, a hash, and CBOR: `[[[quorum, public key, share], its other such keys, sealed box],
// [phone, consent], the roster's left shares]`. Version 1 had only the first of those three. The
// shares are Shamir's, over the scalars of Curve25519, at the phone's number.
package bundle
