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
package census
