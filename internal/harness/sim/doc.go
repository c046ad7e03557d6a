// Package sim plays stories on a simulated site. The servers and phones are the product's own; the network, the
// disks and the clocks are not. One goroutine runs everything, so a story and its seed always play the same way.
//
// # What is simulated
//
// The simulated world keeps these rules:
//
//   - A connection keeps its order, and hangs while there is no route. A dead server closes nothing.
//   - A power cut keeps the unsynced puts up to some point, may undo deletes, and may tear the server's file cache.
//   - A paused process does nothing, and its connections stay open. A slow disk takes up to 20 s to sync.
//   - Urgent messages overtake those that wait for a sync. Jobs start and finish in any order.
//
// A seed draws a story: a site of 3 to 12 phones with pages of 4 to 16 entries, which faults happen at all, and how often. An
// even seed's site has 5 to 13 phones, or now and then about 30, with pages large enough to be coded and budgets too small to
// keep them readable. It adds shifts, shrinking budgets, staff who leave with no word, forged and rotten symbols, pages that
// are sealed twice, and two servers that both release. A soak ends by counting the schedules that came to each such case.
// After a story's last line every fault ends and an operator writes off the phones that are gone. The site then has three
// simulated minutes for each of three stages: to recover within its budgets; to make every write safe, and every lost copy
// again, with room to spare; and to give the same answer from a second blank server, which hears the phones first and the old
// servers after.
//
// A third of the seeds then go on, with faults that harm no disk. Apps follow the list of charts, and each list must count
// exactly what its server says it held. An early list must have each chart in use unless it says that it is partial, and a
// chart that it calls ready must have all that care needs. Most of those close the mission among the faults: no phone may erase what the archive
// lacks, and in the end every phone must erase itself. If shares wait for a lost server that closed the mission, the operator
// revokes it and closes again.
//
// # Stories
//
// A story has one step to a line: a verb, whom it happens to, and options. Phones are selected as in a scenario, servers by
// any name. Server `A` runs from the start. A fault with no `for=` lasts to the end, and a step that does not apply does
// nothing.
//
//	site phones=4 page=8 custody=off
//	write 0-2 n=5
//	wait 1s
//	server_dies A disk=destroyed
//	server_starts B disk=blank
//	expect B state=whole events=15 within=10s
//
// These are the steps, with their options:
//
//   - `site`: `seed`, `phones`, `wards`, `patients`, `spellings=2`, `page`, `part` (the bytes at which a page is sealed in
//     parts), `custody=off`, `edges=yes`, `pictures` (one write in so many is one), `sync`, `day` (after which a
//     page closes); the longest `latency`, `fsync` and job (`work`).
//   - `wait 2s`.
//   - `faults_end`: Ends every fault, and waits for every outbox to be stamped.
//   - `expect SERVER`: `state`, `events`, `positions`, `missing`, `unnamed`, `unheard`, `except`, `review`, `term`, `lines`,
//     `listed`, `spare`, `phones_needed`, `waiting_for_phones`, `coded`, `hubs`, `retired`, `from_holders`, `admitted` (void positions that are back); `within`.
//   - `expect PHONES`: `local`, `stamped`, `copied`, `carried`, `locked`, `spread`, `locked_spread`, `seen` (colleagues' writes shown), `silent` (other
//     phones unheard), `converted`, `readable` (entries held whole); `within`.
//   - `write PHONES`: `n`, `bytes`, `patient`.
//   - `take_pictures PHONES`; `pictures_settle`: `n` and `bytes`, on the first. The last demands that, within four syncs,
//     any fifth of the phones would return every safe picture.
//   - `double_tap`, `sync`, `chart_reads` `PHONES`; `outside_write`.
//   - `retention PHONES`: `budget` in bytes, `scope`, `max_age`, `keep_all=yes`. Such phones leave as few copies as they can, unless `strict=no`.
//   - `server_starts SERVER`: `disk` (`blank`, `own`, `image:NAME`), `clock_offset`.
//   - `server_dies SERVER`: `disk` (`destroyed`, `unsynced_lost`), `after_messages`.
//   - `server_backup SERVER`, `phone_backup PHONES`: `image`.
//   - `server_disk_full SERVER`, `channel_down`: `for`.
//   - `steady_writes PHONES`: `for`, `every`, `bytes`, `safe_within`: a deadline that holds during faults too. With
//     `mirrored=SERVER`, that spare must have each write as soon.
//   - `server_roams SERVER`: `kbit` a second, on its link to the server that it follows.
//   - `server_paused SERVER`, `phone_paused PHONES`: `for`.
//   - `phone_pocketed PHONES`: `for`. They run the quiet mode with their screens off. `expect` then has `asleep` for phones,
//     and `copied_locked` for a server.
//   - `server_disk_slow SERVER`, `phone_disk_slow PHONES`: `fsync`, `for`.
//   - `server_corrupted SERVER`: `records`, or `only=roster`; `cache`.
//   - `channel_degraded`, `phone_roams PHONES`: `latency`; `for` on the first, and `kbit` a second on the other.
//   - `server_changes_side SERVER`, `phone_changes_side PHONES`, `partition_heals`: `side`; only those on one side reach each
//     other.
//   - `drop_replies`, `phone_asleep`, `phone_offline`, `phone_blackholed`, `phone_garbled` `PHONES`: `for`. The last flips
//     bits in the history that crosses the phone's link.
//   - `phone_power_cut`, `phone_lost`, `phone_wiped`, `phone_forges` `PHONES`; `phone_joins`: `budget` on the last.
//   - `phone_forges_symbols`, `phone_symbols_rot` `PHONES`: `n` shares. A forged one reads well and has wrong bytes.
//   - `operator_makes_token NAME`, `operator_revokes_token NAME`, `operator_cancels_slip`, `operator_moves PHONES`,
//     `operator_retires PHONES`, `operator_gives_role PHONES`: `ward` on the fourth, `role` on the last.
//   - `phone_agrees PHONES`, `kit_issued [SERVER]`, `kit_taken_up [SERVER]`, `kit_finished [SERVER]`: `kit=NAME`, which a
//     blank server takes too. The site begins with `first`.
//   - `thief_changes_kit PHONES`, `thief_revokes_server PHONES`, `thief_opens_last_term PHONES`: Gives them a roster that is
//     forged with the first kit. `with=PHONES` signs with stolen ones.
//   - `phone_shows_roster PHONES`: `to=PHONES`.
//   - `operator_sets`: Any of the site's settings, such as `absent-after=40s`.
//   - `phone_restored PHONES`: `image`, `copy_of`.
//   - `phone_corrupted PHONES`: `records`, or `only=roster`.
//   - `phone_reads_fail PHONES`, `server_reads_fail SERVER`: `percent`, `for`; `cache` on the second. The records stay intact,
//     so no loss is excused.
//   - `phone_saves_file`, `phone_sends_file` `PHONES`: The server takes in the history of each phone's handover file: the one
//     that it saved, or else a new one.
//   - `phone_budget_cut PHONES`: `percent` of what its runs and shares take now.
//   - `site_recovers`: Makes every demand of a story's end, and goes on.
//   - `app_opens PHONES`; `leader_restarts`: The phones ask for the list of charts from then on; `disk` (`own`, `blank`).
//   - `operator_saves_archive`, `operator_closes_mission`: After the first, a story ends with the closing, and not with a
//     recovery.
//   - `staff_replaced`: Each phone in turn gives way to a new one, whenever the status shows nothing unsafe.
//   - `phone_clock`, `phone_storage_squeeze` `PHONES`: `offset`; `budget`.
//   - `operator_writes_off PHONES`, `operator_writes_off_gaps`: `undo=yes`.
//   - `operator_revokes PHONES`, `operator_revokes_server SERVER`, `operator_accepts_review`, `operator_dismisses_acts`.
//   - `server_out_of_reach SERVER`, `outside_write_to SERVER`: No phone reaches it, and other servers do; a write goes to that
//     server, even if it is frozen.
//   - `phone_roster_rots PHONES`, `server_roster_rots SERVER`, `operator_confirms_roster`: The first two damage one piece of a
//     roster; the server must be down.
//   - `phone_cloned PHONES`: `side`. A new device, with the next number, gets a copy of the folder.
//   - `phone_isolated`, `phone_cut_from_servers`, `hub_swallows`, `hub_lies` `PHONES`: `for`. These need `native` on the
//     `site` line: the phones that listen, with `powered` among them. Two drawn stories in three have it.
//   - `phone_changes_network PHONES`, `write_long PHONES`; `copies_settle`: Exactly `bytes`, on the second. The last ends
//     every fault and, with no server, demands that each write is copied.
//   - `views_settle`: That, and then every app must hear every phone, and show a new write from each within 2 s. At all times,
//     an app is held to its word on whom it has heard.
//   - `care_goes_on PHONES`: `for`, `every`. They write on one chart, and each write must be copied or safe within 2 s, and on
//     all their screens within 3 s.
//   - `writes_spread HUBS`: `shifts=PHONES/PHONES`. After two sync periods, each write must outlive the servers and those
//     hubs, with all wards but one, all shifts but one, or two thirds of the phones.
//   - `foreign_phones`, `foreign_server SERVER`: `cert=copied` shows the site's certificate without its key.
//
// At rest, with room for everything, each retirement must end, a `keep_all` phone must have every record, and a write must
// name all that its phone holds of the chart in the open term. Where pages were coded, a blank server then rebuilds from the
// phones' files alone. Last, each `keep_all` phone must rebuild the site by itself.
package sim
