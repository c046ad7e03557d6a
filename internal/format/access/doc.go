// Package access is the format of the access log: who opened which chart, what tokens read, and what operators did.
//
// The log is not part of the history. It has no effect on positions, counts, fingerprints or exports, and a rebuild does
// not wait for it. A server numbers the entries within its term, and packs them into encrypted segments (segment.go).
// Servers and phones keep those on a [Shelf]. Package auditing decides which phones.
//
// Its invariants:
//  1. A number always stands for the same entry. So of two segments, the one that covers the other can replace it.
//  2. Only the site's servers can read or make a segment. A phone can lose one, and cannot alter it.
//  3. No segment is deleted unless it is damaged, or another on the same shelf covers it, or its phone erases itself.
//
// A segment's data is in a box, as package run defines that, under HMAC(holder key, `L`). Inside is a CBOR array of seven
// deflated parts, which `columns` in segment.go lists; 0.7.0 wrote the first six.
// Up to 16,384 entries make a block. The server copies each block to six
// phones of any role, and to every spare and mirror.
package access
