// Package checkpoint is a server's signed statement of what the history was, by which anyone can later tell whether
// a rebuilt server, a folder or an archive holds the same.
//
// Its invariants:
//  1. A checkpoint speaks only of the positions that it covers. A position never changes its entry, so later writes,
//     second stamps, late tails and pages that are sealed again leave it true.
//  2. It stands alone. It carries the kit's certificate of its signer, so it is checked with no site.
//  3. Its time is a label. Checkpoints are ordered by their names, which no clock can set back.
//  4. One that a revoked key signed is ignored.
//
// # When a checkpoint is made
//
// A checkpoint covers each term from its start, as far as its entries have been safe, less any that are written off or void.
// The server signs one at the end of each page and in each sync period. While records are coming it also signs one every tenth
// of that period, or every second until a phone takes one. A phone keeps the newest from each of the last four signing keys,
// and none from a revoked one.
//
// # The text
//
//	lifeboat checkpoint 1
//	code K7QM-2XDP-4ABC
//	time 2027-01-06T22:10:04Z
//	events 1044
//	covers 1.9f3a41ce:1-1045
//	fingerprint 99ef4175b622…
//	number 1.9f3a41ce:87
//	site 5d0c…
//	server 81b7…
//	certificate e49a…
//	signature 0f6e…
//
// Bytes are in hexadecimal. The lines have these values:
//
//   - `code`: The fingerprint's first 60 bits, in Crockford's base 32.
//   - `events`: The different event ids among the covered entries.
//   - `covers`: One line for each span, in order: its first position, and its last sequence number. A term's text is its
//     number in decimal, and its low 32 bits in hexadecimal.
//   - `fingerprint`: The site fingerprint of the covered entries alone.
//   - `by-digest`: After that, only if it covers pictures of 0.8.0 or earlier, whose hashes take in their bodies. It is the same
//     fingerprint with `D` and the entry's digest in place of each of those. A page has those digests, so it needs no picture.
//   - `number`: The term that it was signed in, and a serial number. The higher is the newer.
//   - `site`: The kit's public key. Compare it with one that you trust.
//   - `server`, `certificate`: The signer's key, and the site's signature of `lifeboat 1 server key\n` and that key.
//   - `signature`: The server's, of `lifeboat 1 checkpoint\n` and the lines above, each ending in a line feed. Blank lines and
//     extra spaces are dropped first.
//
// On the air and in a store it is an issue: `[[site, [server, certificate], [term, serial], time, covers, events, fingerprint,
// signature, by-digest or null], contacts, signature]`. `contacts` is deflated: for each line of the roster, `[line, how many seconds before time
// it was heard, the pages that it held readable]`, and after that list, each line that may hold doses.
// The last signature is of `lifeboat 1 contacts\n` and `[[term, serial],
// contacts]`.
package checkpoint
