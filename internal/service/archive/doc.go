// Package archive is one file with all that a fingerprint covers, which an outsider can check against a checkpoint.
// scripts/check-archive.py is a second checker that shares no code with this.
//
// The checkpoint is the proof: its fingerprint fails if any covered entry differs. It cannot say which. So an archive
// ends with each chart's count and fingerprint, signed by the server that wrote it, and those name the chart.
//
// # The format
//
// An archive is JSON Lines, in UTF-8, with every record in the clear.
//
//   - The first line: `{"archive":"lifeboat 1","standing":…,"authors":{phone: name}}`. A site that has imported restricted
//     notes adds `note_keys`: a restricted.Keyring in base64.
//   - Each known entry by position, second stamps included:
//     `{"position":…,"stamped":…,"essential":…,"id":…,"after":…,"time":…,"kind":…,"entities":[{"type":…,"key":…,"count":…}],"seen_all":…,"seen_essential":…,"fields":…,"body":…}`.
//   - Each entity: `{"chart":{"type":…,"key":…},"count":…,"fingerprint":…}`: its number of entries, and its chart fingerprint.
//     If some are pictures that lack their bodies, `pictures_missing` counts those.
//   - The last line: `{"server":…,"certificate":…,"signature":…}`. The signature is of `lifeboat 1 archive\n` and the SHA-256
//     of the first line and the charts' lines, each with its line feed.
//
// An entry's members are those of its canonical bytes, and it has no others. `stamped` is in seconds and `time` in
// milliseconds. An id is the phone and the boot in hexadecimal, and the counter; `after` is absent if there is none. So is
// `fields`, which is those bytes in hexadecimal. A set of spans is a list of `[first position, last position]`. The body is
// all the bytes between the line's first `,"body":` and its last `}`, or `null` if it is missing.
//
// To check one:
//
//  1. Check the checkpoint's certificate and signature, and the archive's, under the checkpoint's `site`.
//  2. Check that the positions rise, and that each entity's count and fingerprint are as listed. That names a chart that has
//     been changed. A body with tag 5 is in no fingerprint: check it against that tag, and those that are missing against the count.
//  3. Work out the fingerprint of the entries that the checkpoint covers. That is the proof: a stolen server can sign any
//     archive, but cannot make it fit an earlier checkpoint.
package archive
