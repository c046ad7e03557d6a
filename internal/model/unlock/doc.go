// Package unlock is how a site's devices give each other access to what is encrypted at rest.
//
// A server's secrets lie on its disk under a Key that the disk does not have. Every phone, every other server and the kit
// can work that key out from their Secrets. A phone's rescue file is locked for a key of which each phone has one share.
//
// Its invariants:
//  1. A Key opens only the disk of the server that it was derived for, so a revoked server gains nothing from another's.
//  2. A Key opens nothing without that disk, so a phone's disk alone gives no server's records.
//  3. An answer can be read only by the process that asked. One that was recorded is useless to a later thief of the disk.
//  4. No number of phones that a disk is locked against can work out a Key that opens it (groups.go).
//
// A request for the key has the server's certificate, its credential's public key with the server's signature, and a fresh
// X25519 key with the credential's. It goes to a phone as `AskKey`, or is posted to a server's `/peer/key`. The answer is the
// unlock key in a NaCl sealed box.
package unlock
