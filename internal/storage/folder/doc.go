// Package folder knows what is in the data folder of a server or a phone.
//
//	server:  identity  store/  shelf/  summaries/  new (until the site's first term)  control (while it runs)
//	phone:   phone/  port  charts/ (if the app has run)
//
// Its invariants:
//  1. Every record is encrypted before it is written, under a key that is durable or can be derived again.
//  2. A wrong or missing key is an error, and is never taken for damage, which would be cleared away.
//
// # The files
//
// Each is given with what happens if it is lost.
//
//   - `identity`: A server's certificates, and its keys, which are locked once the site has three phones. If it is lost: Start
//     with `--kit`.
//   - `store/`: A server's roster and sealed runs. If it is lost: Rebuilt from the phones.
//   - `summaries/`: Summaries of charts, for the board, the list of blood, the report and searches. If it is lost: Made again
//     from the history.
//   - `shelf/`: The file cache: decoded pages, grouped by entity, about five times the size of `store/`. It also has the
//     indexes. Pages are never synced, and may be up to 64 MB behind on a slow disk. If it is lost: Recomputed from `store/`.
//   - `tokens/`: The hashes of the API tokens and sign-ins that were made here, and their revocations. If it is lost: The
//     roster has them all, but for browsers' sign-ins and what was not yet recorded.
//   - `original`: Nothing; its change time tells this folder from a copy. If it is lost: Before the site's founding, the
//     roster must be confirmed.
//   - `running`: While a phone runs, the change time of its `original`. If it is lost: A copy of that phone can pass for its
//     restart.
//   - `port`: The port on which a phone listens for other phones. If it is lost: It takes another, and they find it again.
//   - `standby`: On a standby: its address and the server's, as JSON. If it is lost: It starts as a blank replacement, and
//     needs `--listen`.
//   - `rehearsals`, `scratch/`: The latest rehearsals' results, and the disk of one that is running. If it is lost: Made
//     again.
//   - `agreement`: A new kit's code, from `phone agree` until the phone has stored it. If it is lost: Type it again.
//   - `kits-made`: Until the first run ends, the public keys of the kits that it has made. If it is lost: Make a new kit.
//   - `peers`: Other servers' addresses, at which a locked server asks for its key. If it is lost: Made again.
//   - `launch`: The flags that it was last served with, as JSON, for `boot install`. If it is lost: Made again.
//   - `kit-checked`, `control`: The kit's last check, and how commands reach the running server. If it is lost: Made again.
//   - `phone/`: A phone's key, roster, runs, shares and unsent writes; and the key that encrypts them, in `key-a` and `key-b`.
//     If it is lost: The phone counts as lost.
//   - `charts/`: The app's chart cache, under a key of its own. It is erased with `phone/`, and whenever that is found empty.
//     If it is lost: Made again.
//
// Records, caches and scratch files are encrypted. Files are readable by their owner alone.
//
// # The keys in a store
//
// Each value starts with a byte for its version, 1. These are the starts of the keys, with the devices that have them:
//
//   - `r` (both): a run; the rest of the key gives its span, parts, time and seal, and the places that a page leaves out.
//   - `t` (both): a piece of the roster.
//   - `tn` (both): how many records the roster has, so that the loss of its last piece shows.
//   - `pi0`, `pi1` (phone): its identity, twice; once the phone has retired, inside a map under key 1.
//   - `ps`, `pl`, `pc` (phone): its boots and duty; its last safe write; the charts in its scope.
//   - `o` (phone): a write that is not yet safe or, after `odismissed`, the mark of a refused one that was acknowledged.
//   - `e` (phone): with a number (8), a receipt: a list of `[boot, first counter, first position, count]`. A higher number
//     overrules a lower.
//   - `!` (both): the bytes of a damaged record, under its key, until what is intact has been salvaged.
//   - `pkeys`, `pkeys-groups`, `pkeys-pin`, `pkeys-rival` (phone): the keys that it was dealt; its groups' secrets; the key
//     of carers' PINs; its shares of a rival kit's keys.
//   - `supgrade` (server): when it last dealt keys late, which kit's each phone has, and any rival kit's keys.
//   - `pw` (phone): the last boot that a server welcomed.
//   - `pb` (phone): its boots, the last of them that wrote, and the number of one of its writes.
//   - `pg`, `pn` (phone): with a number (4), six forms, with no version: each is ten bytes of a hash, then as uvarints its
//     phone, boot, counter, and the term and number at which it is safe, each XORed with the last form's; how many forms there
//     are. These replace 0.6.0's `f` and `pf`.
//   - `y` (phone): a share; the rest of the key gives its span, seal, layer and count.
//   - `d` (phone): a part of the directory; the rest of the key gives its kind, span and signer.
//   - `k` (both): a checkpoint; the rest of the key is its signer's.
//   - `pa` (phone): the positions whose index it may drop, as of its last sync.
//   - `pp` (phone): when it last cleared its files of deleted records.
//   - `sk`, `sd` (server): a checkpoint that a rebuild was judged by, and that phones no longer keep; the counts and the
//     snapshot that say whose the lost entries are.
//   - `sy`, `sv` (server): a share that waits for others to decode with; `[phone, share]` of void positions, left by a
//     phone that has retired.
//   - `si`, `sg`, `sm`, `sh`, `sw` (server): an invitation; how many enrolments, revocations and renewals its name had had;
//     its term and time; an event held for review; the id at a void position.
//   - `sf`, `sb`, `sr` (server): the mark of the founding disk; the boots last heard on a line; those of a retired phone's
//     copies.
//   - `w`, `ph`, `pt` (phone): a stretch that it carries; the hubs that it remembers; who holds its own writes.
//   - `L` (both), `plog` (phone): a segment of the access log; one of the phone's own entries.
//
// # The file cache
//
// A server's file cache (`shelf/`) has a base for each page: every known entry, grouped by entity, with the bodies that were
// held when it was written. If the page's other bodies came later, a supplement has those, in the same groups. Either file is
// blocks of about 8 KB, then a table of contents, a summary, the summary's CRC-32C and its length. Blocks and summary are
// compressed with S2. The summary has the table's CRC-32C, and the table each block's. `internal/core/server/known/ledger/rows.go` has the
// rows. A file's name includes a hash of the runs that it was made from. The cache can be deleted; it is made again at the
// next start.
//
// These caches make a restart quick. One that is missing, damaged or out of date is made again.
//
//   - `store/index1`: Where each record is in the log. Without it: A start reads the whole log.
//   - `shelf/*.digest2`: For 32 pages: what each holds, which of them name each entity, and which of each phone's writes they
//     have. Without it: A start reads the end of each of those pages' files.
//   - `shelf/kept-part*`: The directory's volumes and counts. Without it: They are made from every page.
//   - `shelf/kept-in-use*`: Which charts are in use, and what could bring each other one back. Without it: The first list
//     reads every chart.
//   - `shelf/kept-essential-bytes1`: The size of each page's essentials. Without it: Every run is read before shares are
//     planned.
//   - `summaries/`: The summaries for lists and reports. Without it: Every chart is read.
//
// # When a read fails
//
// Nothing is deleted or written over because it could not be read.
//
//   - A run, on a phone, a server or a copy: It is out of use, and tried again every second. Its positions are still reported,
//     so the site says `gaps` or fetches another copy.
//   - The roster, or a phone's own state, at a start: A server keeps trying. A phone tries for five seconds, and then stops
//     with the error.
//   - A write of the outbox, at a start: After five seconds the phone starts without it, and the standing lists it under
//     `except`. A later start that can read it sends it, and it is listed before what was written meanwhile.
//   - Part of a file, when its owner opens the folder: After five seconds it starts without the bad sectors' records, reports
//     the file, and fetches what it can. The site lists such a phone under `except`. The file is kept, and a start that can
//     read it has all back. To give up on it, stop and move it away: what could be read has been copied out. A USB copy shows
//     `failing`.
//   - A write of the outbox, as it is sent: The later ones go on, and the standing lists it under `except`. It is tried again
//     every second.
//   - A form's write that is not yet safe, in any of those ways: `phone run` refuses that form if it is sent again, and says
//     that it may be recorded. Safe forms are still recognised, and new ones are taken, within the limit under promise 2.
//   - Part of a file, in a restore from a USB copy, `verify` or `phone export`: Every record outside the bad sectors is read,
//     and the rest is reported.
//
// When a run's checksum fails, the parts that still match its seal are kept until a whole copy comes. A USB copy cannot do
// that.
package folder
