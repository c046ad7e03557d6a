// Package cryptstore encrypts the values of a store. Keys and lengths stay readable.
//
// Each value is the byte 1, a random 24-byte nonce, and the XChaCha20-Poly1305 of the record, with the record's key as
// additional data. In a server's or a phone's folder, each key follows the byte 255, and other keys are those of a release
// that did not encrypt. The key 254 marks an unfinished upgrade. The key 253 says that nothing is left under the disk key of
// an earlier kit.
package cryptstore
