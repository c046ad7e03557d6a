// Package roster is a site's list of terms, phones and operators' decisions. Every phone keeps all of it, so a blank
// server that has only the kit learns from the first phone whom to let in, and whom to wait for.
//
// Each term has one log of records, which only that term's server writes and signs (log.go). The roster is those logs,
// applied in order of term (state.go). To add a kind of record, give [Change] a field, fold it in there, and say in
// voidrules.go what becomes of it if a revoked server wrote it.
//
// Its invariants:
//  1. A log has one writer and only grows. So two copies merge by taking the longer of each log, and servers need no
//     agreement among themselves, even if two of them lead at once.
//  2. The state depends only on the records that are held, and on which kit the holder trusts (kits.go). A record that comes
//     late into an earlier term has the whole roster folded again.
//  3. A piece from outside is taken only under the signature of its term's server, whose certificate a kit of the site signed.
//     Phones carry the roster, and must not be able to add to it.
//  4. A server's revocation is signed by the kit in force, and applies before all else. It voids whatever that server wrote
//     beyond what the revocation lists, since a thief could have written that. A void act gives nobody a right,
//     and gives none back (voidrules.go).
//  5. A term's opening names the records that its server held (lineage.go). A roster that has lost part of its past
//     therefore knows it, and a roll call from it cannot end in "whole". docs/internals/design.md has the argument.
//  6. An act says when it was asked for, and which records on its subject its server held (asked.go). Of two that clash, the
//     later stands, or the safer if the clocks cannot tell, and the other is listed (clashes.go). An act on a name also binds the
//     phones and tokens of that name that its server had not heard of (named.go).
//  7. A record that this release cannot read changes nothing, and is kept and passed on, as the signature covers it.
//
// # The bytes of a roster
//
// Each term has one log of records. The roster is all the logs, applied in term order. A log crosses the link whole, so at 512
// KiB the server opens a new term for the next enrolment, and refuses a write-off of gaps.
//
//	piece = [term, records skipped, [record…], signature]
//
// The log's hash starts as the term followed by 24 zero bytes, and each record extends it by link(hash, SHA-256(`R` ‖
// record)). The signature, by the key in the log's first record, is over `lifeboat 1 roster\n` and the hash after the piece's
// last record. A record is a byte string holding a CBOR map with one key:
//
//   - Key 1, opening, always first: `[[server key, kit's signature], time]`; the kit signs `lifeboat 1 server key\n` and the
//     key.
//   - Key 2, enrolment: `[key, name, ward, early]`.
//   - Key 3, clone: `[phone, boot]`; its line is numbered like a phone, from those bytes.
//   - Key 4, phone revoked: the phone.
//   - Key 5, write-off: `[line, spans, undo]`.
//   - Key 6, server revoked: `[key, valid positions, valid roster records, signature]`; the kit signs
//     `lifeboat 1 server revocation\n` and the record with a signature of zeros.
//   - Key 7, address: a URL.
//   - Key 19, a phone's new ward: `[line, ward]`.
//   - Key 20, founding: `[confirmed by the operator, roster records given up]`.
//   - Key 21, API token: `[SHA-256 of the secret, name, role, revoked]`.
//   - Key 22, events under review: `[[id…], accepted]`.
//   - Key 126, events rejected in review: `[id…]`. An acceptance prevails, whichever came first.
//   - Key 23, slip cancelled: `[16 bytes of its token's hash, name]`; with 16 zeros, every slip in that name whose server had
//     not yet seen this record, but for one of a later term and a later time than key 64.
//   - Key 24, the site began with fewer than three phones: true.
//   - Key 26, phone retiring: the phone.
//   - Key 27, standby: `[key, URL, protocol, when it was last reached]`.
//   - Key 226: when a phone of 0.7.0 was last given its groups' secrets, in Unix milliseconds.
//   - Key 227: true once disks are to be locked against revoked phones.
//   - Key 229, alone or beside an enrolment: `[[phone, the R of its consent to a rescue]…]`.
//   - Key 230, shares for phones that missed a change of kit: `[sender's point, rescue keys, [[phone, parcel]…]]`.
//   - Key 37, sighting of a spare, mirror or standby: `[key, when it was first seen]`.
//   - Key 50, closing: every phone retires: `[the positions whose bodies are in the checked archive]`.
//   - Key 61, the phones that an import brought, and their wards: `[[phone, ward], …]`.
//   - Key 63, imported events that await review in the history: their ids.
//   - Key 80, the imported phones that were on more than one device: their ids.
//   - Key 65, API writes that came from a token after its revocation: their positions, as spans.
//   - Key 66, vouchings for what is at positions that a revoked key may seal: `[[positions in one page, their site
//     fingerprint, [[from, to, the first 8 bytes of a seal's signature]…]]…]`.
//   - Key 67, a forgery: a page did not match its vouching: one position of that page, as spans.
//   - Key 72, void acts dismissed: their roster records, as spans.
//   - Key 73, void positions whose events are safe at other positions: spans.
//   - Key 300, admitted positions, whose entries an operator has accepted: spans.
//   - Key 74, a trace: void entries of which a retiring phone had only the index: `[spans, [the ids at the first of those
//     positions…]]`.
//   - Key 81, a phone's events have forked, so it has been copied or restored: the phone.
//   - Key 82, written-off positions that are back and safe, which ends their write-off: spans.
//   - Key 83, how far some terms came, whose last entries a rebuild did not find: spans.
//   - Key 330, how far some terms came that six or more have followed: `[[[term, last sequence number]], the entries of its
//     own term so far]`. A second such record of one term shows what no server in between knew of.
//   - Key 340, what seized phones wrote before: `[the time in their key 341, the ranges of ids that a sound phone held by then,
//     the positions that were stamped by then, true if those are given]`.
//   - Key 213, the kit is changed: the record that is given below.
//   - Key 124, an import from another site: a map: 1, that site's extent; 2, where the import began here; 3, the extents of
//     sites that it had imported with gaps; 4, its positions whose events were here already; 5, true at the end of a file; 6,
//     the position here that follows its last gap; 300, its positions whose entries keep them; 301, its blind spells, each a
//     map: 1, the term that ended it; 2, when, in Unix milliseconds; 3, how many phones were given up; 302, true at the
//     start of a file; 303, when its damaged disk was read; 304, with an end, positions that imports which
//     have stopped were still to bring.
//   - Key 125, with a write-off, the writes that only an edge names: ranges of ids.
//   - Key 240, a role: `[phone, role]`, with 0 for a carer, 1 for a reader and 2 for a holder.
//   - Key 241, carers: `[[name, salt, hash, removed]…]`. The hash of a PIN is 16 bytes of PBKDF2 with HMAC-SHA-256, in 10,000
//     rounds. After 0.7.0 it is 16 bytes of the HMAC of that, under a key that holders lack.
//   - Key 351, carers who are listed again, and keep their PINs: their names.
//   - Key 242, keys of restricted notes: `[[a note's salt or null, key]…]`.
//   - Key 218, beside events that await review: `[their charts, when they were held]`, in a box under HMAC(the access
//     log's key, `H`).
//   - Key 244, how far a term's access log has come: `[term, entries]`. Beside an opening, that log ended there.
//   - Key 111, a browser's sign-in, before its first write: `[SHA-256 of the secret, name, the records of the sign-outs that
//     its server knew of, its time if that server had no roster then or else 0]`.
//
// These keys go beside another, in the same map:
//
//   - Key 30, beside an opening or a founding: `[the roster records that its server held, less those that earlier such links
//     name]`.
//   - Key 31, beside an enrolment: true if by override.
//   - Key 32, beside a clone: true if its device may have been overwritten; the line starts as written off.
//   - Key 33, beside any revocation: the positions that were known then; with a server's, those whose bodies were held.
//   - Key 36, beside a phone's revocation: true if it ends a retirement.
//   - Key 60, beside a token's revocation: when every sign-in and token of its name was ended, in Unix milliseconds.
//   - Key 62, beside an enrolment: its time, in Unix milliseconds.
//   - Key 64, beside a cancellation of every slip in a name: its time, in Unix milliseconds, if two clocks agreed on it.
//   - Key 70, beside any revocation: true if no position beyond key 33 is trusted; with a server's, that key 33 is given.
//     Without it the record's own term is too, and all earlier terms if key 33 is absent.
//   - Key 71, beside the end of a retirement: the latest boots of the device that erased itself.
//   - Key 140, beside a phone's revocation: the ranges of ids that it was known to have written.
//   - Key 141, beside a role that lets a phone write again: the ranges of ids that it was known to have written without the right.
//   - Key 341, beside a phone's revocation: when it was seized, in Unix milliseconds.
//   - Key 228, beside a standby: the CRC-32 of the list of phones that its disk is locked against.
//   - Key 243, beside an enrolment: the phone's role.
//   - Key 350, beside an enrolment, a token, or an act on a setting, a phone, a carer or gaps: a map: 1, its time in Unix
//     milliseconds, if two clocks agreed on it; 2, roster records that cover those on its subject which its server held; 3, the
//     phone's name as the operator gave it. With a name, a cancellation of slips is that name's revocation.
//   - Key 352, beside carers: true if it only changes their PINs.
//   - Key 110, beside an opening: true if imports in the term mark a lost link, so that a first event with no `after` is its
//     disk's first.
//
// A record with an unknown key is kept and passed on, and changes nothing.
//
// # A change of kit
//
// A site is known for good by its first kit's key. A later kit's lineage has one 192-byte link for each change: a server's
// key, the old kit's signature of that, the new kit's key, and the server's signature of `lifeboat 1 next kit\n` and that.
// Wherever a certificate has the kit's signature, the lineage follows it in the same bytes.
//
//   - The code that staff type is 80 bits of SHA-256(`lifeboat 1 kit code\n` ‖ the new kit's key), and 20 bits of the SHA-256
//     of those, in Crockford's base 32.
//   - A phone's agreement is `[phone, signature]`, of `lifeboat 1 kit agreement\n`, the site's key and the code's 10 bytes.
//   - The roster's record is `[lineage, valid positions, valid roster records, earlier servers' keys, handover key,
//     agreements, signature]`. The new kit signs `lifeboat 1 kit change\n` and the record with a signature of zeros.
package roster
