// Package directory is what lets a blank server show a chart before it has the history.
//
// A volume says which of some pages each chart is in. With it, a chart is known to be complete once its own pages are
// back, and those can be fetched first. It also lists each page's fingerprint under its seal, so that a checkpoint can be
// compared before the pages are decoded. A snapshot names the charts in use, and has the entries that care
// needs of them, since a few long stays touch hundreds of pages. The counts say how many entries each entity has in some pages, so that
// if those never come back, the charts that lack anything can be named. Servers make and sign all three, and phones
// keep them unread.
//
// Its invariants:
//  1. A part speaks only of the positions that it covers. A position never changes its entry, so a part can be old
//     but never wrong, whatever was written, found or written off later.
//  2. A volume may list a chart in a page that it is not in, which costs a fetch. It never leaves one out.
//  3. A part is derived. It counts as no copy. But once a page is lost, a snapshot may have all that is left of it.
//  4. A part that a revoked key signed clears no chart. Phones drop it, unless it is of a snapshot that the roster lists as a relic.
//
// # What a snapshot leaves out
//
// A snapshot has all but the older observations and the large attachments of the charts in use, in all but the newest 8 pages
// at most. Of the other charts that were written on that day, it leaves out the doses too. So it does of a chart that shares
// an entry with any of these, as a used unit of blood does with its patient's. It is cut by chart into sections of
// half a page's entries, and the first has a census.Shortlist, which names even the charts that are left out. Each of those
// comes from its own pages, which go first. They are:
//
//   - a chart that has several spellings, a missing essential record, a write that had
//     been stamped out of order when the snapshot was made, or over 65,536 essential records;
//   - the charts that have been quiet longest, once those that have no doses here would have 131,072 records. A chart with no
//     record in the newest 16 pages is among those, once such charts would add both an eighth to the snapshot and 4,096 records;
//   - a used unit of blood that has had no record that day, and whose patient is not here, even if it has an open alert;
//   - whatever does not fit in 64 sections, which hold about 6,000 patients in care.
//
// A chart that lacks a dose, or has too many, has only its essential records. So has every chart in a snapshot that 0.8.0 or
// earlier made, which has no shortlist.
//
// A snapshot that 0.5.0 or earlier made may lack an essential record, so it makes no chart early. The newest entries have no
// volume and no count, so while one of them has no index either, every chart may lack it. If a phone restarted between two of
// a chart's records, the chart may wait for a page that it is not in. A handover file brings a phone's checkpoint, but not its
// counts.
//
// # On phones
//
// Volumes and the snapshot grow by 8 pages at a time. A phone's snapshot is replaced every 48 pages, at a page that follows
// from the phone's number, so a few phones take each new one. Slow phones are sent neither, and nor is a site of under 17
// pages. Every phone is sent counts, just before the checkpoint that they belong to. The parts get at most a tenth of a
// phone's budget, and give way to its shares and duty.
//
// # The bytes of a part
//
// A part is `[[kind, [span], signer's term], data, signature]`. The signature is over `lifeboat 1 directory\n` and the SHA-256
// of the part with a signature of zeros.
//
//   - Kind 1, a volume. Its span: Up to 16 pages, from a multiple of 16 in one term. Its data: `[steps, masks]`. A chart's tag
//     is the first four bytes of the SHA-256 of `[type, key]`, with the key as it is compared. Steps are the varint
//     differences of the sorted tags. Masks are 16 bits for each, deflated, with the first page lowest. A second value follows,
//     which 0.8.0 and earlier left out: `[[page's number from 0, the first 8 bytes of its seal's signature, fingerprint] for each]`.
//     It lacks any page that the signer did not have in one run, and any with a picture of 0.8.0 or earlier.
//   - Kind 2, a snapshot's first section; 64 + n, its section n, up to 63. Its span: That of its last volume. Its data:
//     `[covered spans, a time by which each was stamped, deflated names, steps, count, index, bodies]`. Steps place each
//     entry among the covered positions, and a 1 after them says that kinds were read in any spelling. The last two are in the
//     codec's format, with positions from 1 in the last term. The names are the entities, and then
//     `[[[depth, entries left out] for each], shortlist or null]`.
//   - Kind 3, counts. Its span: Within one volume's bounds. Its data: `[shared, rests, counts]`, each deflated. An entity's
//     name is the length of its type, its type and its key, and the names are sorted. For each, `shared` has how many bytes
//     are those of the name before, `rests` has the length of the rest and the rest, and `counts` its number of entries.
//     Numbers are varints.
//
// The data of a snapshot or of counts is locked: the byte 1, a nonce of 24 bytes, and NaCl's secretbox of it. Every server
// expands one key from the copies' key, by HKDF with `lifeboat 1 directory key`. The box's key is its HMAC-SHA-256 of `K`, and
// the nonce starts its HMAC of `N` and the data. Data that starts otherwise is open.
package directory
