// Package census is the signed list of the charts in use. A phone that holds it knows exactly which of its charts are
// behind, however long it was closed. The package is told which entities are in use, by [Care], and knows no medicine.
//
// A server's [Taker] makes one [List] after another, and a phone is sent the [Changes] from the one that it has.
//
// Its invariants:
//  1. A chart's entries are named by their counts in its own chain, and not by position ([Tally]). A whole chart is then
//     one span for each term, and a phone can see that it lacks an entry without having heard of it.
//  2. The signature is over the whole list, and is checked after changes have been applied. So changes that were made
//     from another list give an error, and never a wrong list.
//  3. A list never changes once it is signed, so any goroutine may read it.
//  4. An early list claims only what its [Limits] say. It rests on an earlier server's list ([Sequel]) or on a [Shortlist],
//     and on the charts that were written on since.
//
// # The bytes of a list
//
// A tally is two sets of spans, for entries with and without their bodies. It counts in the entity's chain, not in positions,
// so a whole chart is one span for each term. A `Chart`'s tally includes what was left out.
//
// A list is `[header, lines, limits]`. A line is `[entity, wards, tally]`, and lines are sorted by type and key; no wards means all.
// The header is `[[term, number], positions held, heads, signature]`. `heads` links the fingerprints of the lines' charts,
// from zero, and is zero in a [Sequel]'s list. The term's server signs `lifeboat 1 charts in use\n` and the SHA-256 of the list, with a signature of zeros.
//
// The limits are null, or in an early list `[positions judged, indexes of the lines that are still being gathered]`.
//
// Changes are `[edition, header, limits, steps, earlier, lines]`. Each old line has a step: 0 to drop it, or 1 more than the entries
// that it has gained in the header's term. If the edition is of another term, `earlier` has what each has gained in that.
// `lines` are then added. The limits name only the lines that have begun or ceased to be gathered.
// The phone checks the signature on the result. A server that no longer has the phone's edition sends changes from an empty list.
package census
