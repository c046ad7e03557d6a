// Package restricted encrypts and opens restricted notes.
//
// A restricted note's body is encrypted where it is written. So the history has only ciphertext, and so does everything
// that is made from it: caches, charts, papers, searches, feeds and exports. The text comes out only through [Open],
// whose callers check who is asking and log it.
//
// Any carer must be able to open a note in an emergency, with no server. So the key is on the roster, and the rule is kept
// by the software: it does not stop somebody who takes a phone apart.
//
// Its invariants:
//  1. A write of this kind is encrypted or refused. It is never stored in the clear.
//  2. Who may open a note is decided by the names inside the ciphertext, and never by the copy outside it.
//  3. Each note has a key of its own, so one can be handed to another site without the rest.
//
// The stored member `encrypted` is the base 64 of a 16-byte salt and the body in a box, as package run defines that. The
// note's key is HMAC(the site's key for notes, `E` ‖ salt). The site's key for notes is HMAC(holder key, `R`). It goes on the
// roster with the first carer, and again after a change of kit. In the box, the body is followed by a line for each
// [roster.Namesake] whom it names, with their tag in hex.
package restricted
