// Package diskstore keeps a store in a folder, as a log of checksummed records, and a file cache as encrypted files.
// An idle store has one open file and no goroutine.
//
// # What it promises
//
// Package store has the promises that every store keeps. This one adds these:
//
//  1. After a failed write or sync, nothing is confirmed. The file is cut back, and the next sync writes the same records
//     afresh. A new owner does the same for whatever the last one had not noted as synced.
//  2. Damage costs only the records that it touches, and is reported. An unfinished write is not damage.
//  3. With a budget, the folder stays within it while live records take no more than 85% of it. Nothing is dropped or refused
//     to meet it.
//  4. If damage destroys a key's newest record, header and all, the key is missing, because the manifest shows that an older
//     value is not the last.
//  5. With Options.Remember, every file is read again and again, and a remembered record that is damaged is written afresh.
//
// Damage can undo a delete, as a crash can. A folder that has also lost its manifest, or has lost only the end of its last
// file, can give older values, and reports that. A card or stick that loses power during a write can spoil the records just
// before it in the same block, which is damage like any other.
//
// # The files
//
// Numbers are little-endian. Checksums are CRC-32C.
//
//   - `NNNNNNNN-SSSSSSSSSSSSSSSS.v1`: A segment: its number and its 8-byte random salt in hex, then the format's version. A
//     folder with another version is refused.
//   - `synced`: The manifest. A phone has one even before its first record.
//   - `vital`: On a phone, second copies of the older blocks of its list of forms.
//   - `index1`: On a server with over 32 MB, a snapshot.
//   - `lock`: Locked by the owning process, as is the folder itself.
//
// # Records
//
// A segment is records from its first byte. Records are ordered by segment number, then offset, and the last for a key wins.
//
//   - At offset 0, 8 bytes: The segment's salt.
//   - At offset 8, 4 bytes: Checksum of bytes 12 to the end of the key, continued from a checksum equal to the record's
//     offset.
//   - At offset 12, 4 bytes: Checksum of the value.
//   - At offset 16, 4 bytes: Length of the value.
//   - At offset 20, 1 byte: 1 for a put, 2 for a tombstone.
//   - At offset 21, 1 byte: Length of the key.
//   - At offset 22: The key, then the value.
//
// A tombstone's value is two 4-byte numbers: the first and last segment that may hold a put of its key. A divider is a
// tombstone of the empty key with both numbers 0. One starts each write to a segment but the first.
//
// A put of `v` under `k`, at offset 0 of a segment with salt `0102030405060708`:
//
//	01020304050607081c5b36e5b4e044050100000001016b76
//
// # Manifest
//
// A checksum of the rest (4 bytes), the manifest's whole length (4), then for each segment its number (4), salt (8) and synced
// length (4). Then come how many keys' values have replaced another (4), for each its FNV-1a hash (8) and its newest value's
// checksum (4), and a checksum of all from the length on (4). A phone's ends with copies of the records of its boots, its last
// safe write and its newest forms: the bytes that follow (4); for each, the key's and the value's lengths (1 each; the top bit
// of the first is the ninth bit of the second) and those two; and another such checksum. It is overwritten and synced after
// each write to a segment, before that write is confirmed. A reader ignores it if it does not check. Once it has 2 KiB of
// forms, those move to the end of `vital`, as four zeros and a section of the same form.
//
// # Reading
//
//  1. Read the segments in order. Where no header checks, skip to the next occurrence of the salt.
//  2. In the last segment, a flaw at or beyond both the manifest's length and the last divider is an unfinished write. Cut the
//     file there. Only if there is neither a manifest nor a divider, write again the whole puts that follow it.
//  3. Any other flaw is damage, as is a segment that is absent or shorter than the manifest says. A put with a sound header
//     and a damaged value deletes its key; a value of 1 KiB or more is first put under `!` and that key, for salvage.
//  4. If a header was destroyed or a segment is absent, delete each key that the manifest has another checksum for, unless its
//     record is beyond the manifest's lengths.
//
// # Snapshot
//
// CBOR, and then its checksum. It has each segment's length and tombstones, and the key, place and checksum of each live put.
// It is replaced after a new segment is begun, at most every ten seconds, and not while a segment is damaged. An owner starts
// from it, and reads only what follows, if each of its segments still has that length or has left the manifest too. Otherwise
// it reads everything, as `verify` always does.
//
// # Compaction
//
// Twice a day a phone has every segment with a deleted or replaced record compacted, however little that frees.
//
// A segment takes a 64th of the budget, between 4 KB and 4 MB; a server's take 4 MB. A larger record has a segment to itself.
// A segment is compacted when it is damaged or all garbage. When the budget is near, or a third of the log is garbage, the one
// with the most garbage is too. Its live puts, and the tombstones whose segments still exist, are appended to the log in steps
// of 256 KB. Then the manifest is synced without it, and it is removed. Reads and puts never wait for this. A sync waits for
// one step, or for more if it would pass the budget by more than live records pass 85% of it.
package diskstore
