// Package roster is a site's list of terms, phones and operators' decisions. Every phone keeps all of it, so a blank
// server that has only the kit learns from the first phone whom to let in, and whom to wait for.
//
// Each term has one log of records, which only that term's server writes and signs (log.go). The roster is those logs,
// applied in order of term (state.go). To add a kind of record, give [Change] a field, and fold it in there.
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
//     and gives none back (void.go).
//  5. A term's opening names the records that its server held (lineage.go). A roster that has lost part of its past
//     therefore knows it, and a roll call from it cannot end in "whole". docs/whole.md has the argument.
//  6. A record that this release cannot read changes nothing, and is kept and passed on, as the signature covers it.
package roster
