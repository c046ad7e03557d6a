// Check holds Lifeboat to its promises from the outside. It shares no code with the product: it runs the
// binary, records what clients sent and were told while things fail, and judges that record.
//
// `check local` runs on Linux or macOS. `-only` and `-skip` pick acts by name, and `LIFEBOAT_PORTS=28000-28999` keeps it to
// those ports. It exits 0 only if no claim was broken. After a failure it keeps the site, the log and the record, and says
// where.
//
// # What happens to the site
//
// Seven phones each write ten times a second. An outside system writes, and reads charts, the board, exports and status, over
// TLS that is checked against the site's authority. Some writes have odd bodies, some are malformed, some repeat a form, and
// some merely equal an earlier write. The seed draws the writes, the victims and the order of the faults, but not the system's
// timing.
//
//   - The server: Killed, frozen, restarted a dozen times in a stay, destroyed twice running, restored from an old backup,
//     corrupted, replaced by a spare, replaced from its encrypted copy, woken after its successor is gone, stolen and revoked,
//     kept from its files for a while, restored with an old stick, replaced by a spare that was long off, lost at night, lost
//     again and again among long backlogs.
//   - Phones: Killed, frozen, switched off through a rebuild, restored from an old backup, cloned, corrupted, revoked,
//     enrolled while every other is off, started, frozen and killed as a term opens, retired in a row, lost two at a time with
//     the server, all kept from their files as a rebuild begins, all replaced one by one, left with only shares of old pages,
//     kept away but for as few as the server says that it needs.
//   - The operator: Writes off a phone that has unsent writes; revokes one while every other is off; makes and revokes tokens
//     that an old disk lacks.
//   - The links: Cut or hung after a drawn number of bytes, all through a rebuild; cut too soon for any one to carry a large
//     body.
//   - The input: A backlog of more than a page, and one of 12 MiB; the largest body and one a byte larger; a write whose only
//     copy is away; a form sent again after a crash; an API write whose first stamp comes back after its second; two nurses'
//     triages and doses, with no server; doses, stops and corrections that come before their orders, or are on the wrong
//     patient.
//   - A list of patients: Its server is destroyed in mid-import, three times, on a small site of its own. Running it again
//     must bring in each row once, and leave no gap.
//   - A long past: On another small site, a blank server fetches it over slow links. Its board and its stock must come early,
//     with a quiet patient's allergy, the outage's newcomer, and nobody who has left.
//   - The kit: Lost, so that the phones' records must be imported into a new site.
//   - The doors: Another site's server, phone and kit; missing, wrong, revoked and read-only tokens; a used invitation.
//   - The roles: On a small site of its own, the lead passes among a server, a spare, a standby and a mirror, by death,
//     freeze, restore and theft. After each of ten changes, every token, slip and sign-in that there has been is tried at
//     every running server: live, revoked, used, made again, signed out, and expired by dating its file back.
//
// A second site has two wards, the same load, and a record and a verdict of its own. It mostly has no server:
//
//   - Copies: Every phone is killed, once among long backlogs and once with no copy to spare. Each time, copies of their
//     folders rebuild 21 blank servers, one without each two phones.
//   - Hubs: They and other phones are killed and frozen. Then an author is destroyed, with a hub, with any other phone, and
//     with the restoring of one from a backup.
//   - Disks: Every folder is searched for records, and the server is started with no kit and no phone in reach.
//   - A reader and a holder: They are an author's only company, and then the holder alone meets a blank server.
//   - Apps: Three native ones share a chart. One is cut off and frozen, both hubs are killed, and one is restored from a backup.
//
// Then the apps' server is destroyed, and a blank one starts while they are timed.
//
// A third site has 24 phones in six wards, with a hub in each. With a server and then with none, staff work, two sync periods
// pass, and every phone is killed. Copies of the phones that a raid would spare then meet a blank server: each ward alone,
// each of two shifts, and a random third, all without the hubs.
//
// A fourth is like it. One phone takes pictures of up to the largest size, and writes a record behind them. Blank servers then
// meet a random fifth of the phones, and two that are too few for any picture.
//
// At the end each site rests, its server is destroyed once more, and a blank one must reach the same fingerprint.
//
// # What the judge demands
//
// It demands this of the record, for each promise:
//
//   - Promise 1. Nothing lost: The final history has every safe write, and every local one whose phone was not lost, byte for
//     byte. Straight after a crash, before anything is mended, folders verify, a stamped write is on its server's disk, and
//     the phones' disks give a safe one without any two of them. A phone deletes nothing on meeting a restored server.
//   - Promise 2. Nothing twice: No history lists an id twice, or more events of some content than there were writes. A form or
//     key that is sent again gets its first id. Equal writes get different ids.
//   - Promise 3. Nothing reordered: A position only ever names one event. An event ends where its client was told, or at an
//     earlier stamp, and is at its first wherever that has survived. Every history is in position order, and in each phone's
//     own order. An event follows those that it names, and all that was on its phone's disk at the last crash.
//   - Promise 4. Nothing hidden: A history or chart that is `whole` has every write that was local 250 ms before its `as_of`;
//     an exception for a phone excuses only that phone's unsafe writes, and one with a count only those that the server then
//     names, by id or position. If the exceptions have changed by then, the count alone decides. One whose wording
//     is not in judge/except.go fails the run. A row of the board that says `whole` has as many
//     records. A position below one that is shown is shown too, or is listed as missing and rightly described. Plain reads of
//     an incomplete history fail, but for charts and lists that say they are early. Absent phones stay named, even one that has only
//     just joined, or that waits for its upgrade.
//   - Promise 5. Care never waits: Writes are taken with no server, and stamped by a rebuilding one. A sound write is never
//     refused, and a bad one blocks nothing. With nothing wrong, and during first syncs, 99 of 100 writes are safe within a
//     second. A spare stamps within 10 s. A body that is larger than any link gets its receipt and becomes safe.
//   - Promise 6. One answer: Equal fingerprints mean equal histories and equal clinical state, on any server at any time.
//     Charts agree with the export's order. CSV and FHIR list the same events, and agree with the chart on which orders stand.
//     Concurrent triages and doses raise alerts, however old, and records that were held raise none.
//   - Promise 7. No strangers: Every event was sent by a client, under that author's name; only the rebuild from a corrupted
//     disk may say that it does not know the name. Strangers' writes never get in, and their disks get no record. Nor does a
//     revoked server's. A live token holds in every role, and no server honours a token, slip or sign-in that has ended. One
//     that no phone has reached gives no record for them. No file has a record in the clear, a locked server gives
//     none, and a reader or a holder takes no write.
//   - Promise 8. Enough phones: Three times the server dies under load, and only `phones_needed` phones, drawn afresh, meet
//     its replacement. They bring back all that it had two syncs before.
//   - Promise 9. Proved the same: Each site's last rebuild matches a checkpoint of the server before it, or lists that as an
//     exception because some of what it covers is written off or void.
//   - Promise 10. A lost phone tells little: Those phones' folders, read one by one, do not give the old pages. A holder's gives
//     no record.
//   - Promise 11. Copied with no server: With no server, every phone's write becomes `copied`. Two phones are then destroyed
//     under load, and the final history has every write that they were told was copied. Without any two phones, a blank
//     server gets every copied write once and in its author's order, and lists both phones as unheard.
//   - Promise 12. Seen with no server: With nothing else wrong, an app shows a colleague's record within 2 s, and once. It
//     calls no dose plainly due while it lacks a record of that chart that is over 25 s old, or a phone of the ward has been
//     gone that long. It names that phone, and calls the dose due again once all are heard.
//   - Promise 13. A returning server takes nothing away: From a blank server's start until 30 s after it is whole, 99 of 100
//     writes are copied or safe within 2 s, and as many of colleagues' records are on an app's screen within 3 s.
//   - Promise 14. A raid loses minutes: Each rebuild from the phones that a raid spares has every copied or safe write, in
//     its author's order.
//   - Promise 15. Pictures cost records nothing: A record is stamped no later than the picture before it. A fifth of the
//     phones return every safe picture. With pictures missing the records are whole, and no read is refused.
//
// It does not see the browser app, the times on stamps, forgeries inside the protocol, phones with a scope, or a site of more
// than two dozen phones. Its time limits are under promises 5 and 12. Before it times anything it waits up to a minute for
// the machine to be steady, and it prints the machine's own longest stall beside the result. No stall excuses a miss, so an
// overloaded machine can still fail. Elsewhere a minute's wait counts as a hang.
//
// # Power cuts
//
// A killed process loses nothing that it had written, so `local` cannot tell whether anything was synced. This can:
//
//	go build -o bin/ ./cmd/lifeboat ./check
//	sudo check/power-cuts.sh bin/lifeboat bin/check /tmp/cuts [CUTS] [SEED]
//
// It needs Linux, and about six minutes for the default of 60 cuts. Two servers and three wards of phones each get an ext4
// image on a loop device. A cut kills one's processes and goes on from its image as it stands, without the page cache. Between
// cuts come others of all five at once, full disks, freezes, unreachable servers, and the loss of both servers. All share one
// kernel and one clock, and no sector is ever torn.
//
// # On separate machines
//
// journal/independent-check.md has the runs. The clients run one by one, beside whatever starts your machines and breaks them.
// Give each a `-record` folder on a disk that no fault touches, and `-now` with the true time if its machine's clock is wrong.
//
//   - `check phone -name NAME -- --data DIR`: Runs an enrolled phone and writes on it. Start it again after each cut.
//   - `check watch -ca site.crt URL...`: Writes and reads through the API, with the token in `LIFEBOAT_TOKEN`.
//   - `check disk -data DIR …`: Records what a cut left in a folder. A server's needs `-kit FILE`.
//   - `check fault [-lost NAME] WORDS`: Notes a fault, and a phone whose disk is gone.
//   - `check calm -for 15s WORDS`: Marks a spell with no fault, in which writes are timed.
//   - `check settle -ca site.crt URL...`: Once the writing has stopped, waits for `whole` and records the final history.
//   - `check judge -record DIR`: Judges all the records, gathered under one folder.
package main
