// Package drill starts a whole site, plays a history, applies faults, and judges what the last server holds against
// the drill's own record of what each phone wrote and was told.
//
// Package scenario describes the scenario's file.
//
// # What is real
//
// Servers are `lifeboat serve` processes, and on Linux each is pinned to its `cores`. Phones are the product's engine and
// host, all in the drill's process, each with its own folder and TLS socket. All their traffic crosses the emulated radio.
//
// From the lead-in on, each phone also runs the product's app, without its screens. So an open phone asks for all that a
// real one does: its list, its charts, and a sync every 4 s. In real time it also opens the chart for each dose, and has the
// form check it. Every search by mDNS crosses the air.
//
//   - The history: The product's server and phones, on their real stores, joined by links in memory. Phones write in batches.
//     Those on the site sync together at the end of a page, about every four hours, or every two with shifts, and more often
//     in a short history. Backups and changes of staff that come before every other step are made here. Above seven billion
//     events × phones they sync only after each 8,192 writes a phone, so shifts do not show in custody.
//   - The last sync period: A real server, to which absent phones first report too, so that it knows what one that had never
//     stopped would. Time moves in hops, and each phone syncs at its own moment.
//   - Up to 8 s at its start: Real time if some phones are slow, so that the server can time its hubs' radios.
//   - `lead_in_s` before the first fault, 2 s before each later step, and 2 to 13 s after it: Real time.
//   - `outage_real_s` of an outage: Real time. It ends 2 s before the step that closes the longest quiet spell with no server,
//     so that step finds writes in flight.
//   - Every rebuild: Real time, whenever an awake phone holds something that the server lacks or is sending symbols that are
//     still too few, for 1.5 s more, and until the backlog and the writes made meanwhile are safe and the checkpoint is
//     checked. If nothing moves for 20 s, or for 5 minutes on a full channel, the drill says so in a note and skips on.
//   - From a server's start until `care_ready_s` and `board_s` have come: Real time, for up to `watch_s`. Within that, time also
//     stays real until `spread_s`, for up to one sync period.
//   - Up to 60 s after the death that begins the last outage, or after the last `channel_degraded`: Real time, within `watch_s`,
//     unless `outage_real_s` is 0.
//   - All else: Hops of 15 s or more. Calendars jump, and every write and sync that was due is made with the radio's limits
//     lifted. The servers time no transfer meanwhile.
//   - Copying between phones, in a hop: The product's code, with its timers stepped through the skipped time. It gets no more
//     time than the hop skipped, and no more airtime than the channel had in it. What is left stays uncopied.
//
// The run ends at `run_s`, or once no step is left, every phone that will wake has been heard, and the roll call is over. With
// `--events` it goes on until every line up to `run_s` is written. A rebuild that is under way at `run_s` is allowed to
// finish. If no server is running by then, the drill starts a blank one to judge.
//
// What differs from a real site:
//
//   - A long history's writes are grouped by phone within each page. Times of states in the history are those of the batch.
//   - A hop's writes are copied together, which takes less air than one by one. `outage_air_share` comes from real time alone.
//   - Every app starts from a copy of its ward's charts as of the lead-in, and does so again at each boot. One that has been off
//     shift is therefore less behind than it would be.
//   - Apps have room for every chart, never tidy or save them, and fold only the last 24 routine records of each. They renew a
//     subscription every 4 s, and when a patient comes or goes. That saves this machine's processors. So the drill says nothing of a phone's own speed.
//   - Apps share the decoding of pages and of stored charts. With no server, they fold routine records only in the last of a
//     row of hops, so until then they go by older lists of who has written on each chart.
//   - A generated site's t = 0 is 03:00 UTC on 14 March 2026. A site with `--events` has today's date.
//   - A dose is checked as it is written, and not before. Nobody heeds the warning.
//   - As a server ends an outage, a tenth of the open phones boot, hubs aside. That stands for apps which are only then opened.
//     They run until then, so that the outage has its whole load.
//   - A multicast is charged as one packet up and one down, at the phone's own rate, and stays on its channel.
//   - `cpu_slowdown` stops and continues the server's process, which runs for 2 ms at a time. It is lifted in a hop.
//   - Phones' stores do not wait for the device. A power cut still loses exactly what they had not synced.
//   - Phones find a `new` address as if by mDNS. Servers reach each other by cable, which a partition cuts too.
//   - `memory_mib` is not enforced. The verdict names a server that passes it.
//   - On a machine with few cores, the phones and the radio compete with the server, and times are longer for it. The
//     report has a note if the apps were starved.
//
// # How steps are carried out
//
// Most steps do just what their names say. These need more words:
//
//   - `server_dies`: The process is killed. The store writes nothing before a sync, so all that is unsynced is lost.
//   - `server_starts`: `same` is the server's own last address, or else that of the last one to die. With `usb`, server `A`
//     keeps a copy from the start, and the replacement is given it. A fault whose `for_s` ends at the same time is over first.
//   - `partition`: What no side names is on the first side.
//   - `phone_asleep`, `phone_offline`: Both cut the link at once. Lines for such a phone are still written on it.
//   - `phone_lost`, `phone_wiped`, `phone_power_cut`: Lines for a phone that is gone or off are counted in `unwritten_lines`.
//   - `phone_joins`: Waits for a server that will invite it. A wiped phone's old enrolment is written off first. Lines that
//     fall due meanwhile are written once it has its invitation.
//   - `phone_corrupted`: `amount` is bits flipped, bytes cut from the newest file, or 4 KiB pages zeroed. Below 1, it is a
//     share.
//   - `phone_clock`, `phone_storage_squeeze`, `phone_roams`, `operator_writes_off`: With `for_s`, they are undone afterwards.
//   - `foreign_phones`: Phones of a second real site, with writes waiting. One that is let in is a false claim.
//   - `chart_reads`: Reads the charts of writes drawn at random, so busy charts most often. A chart that is called whole is
//     checked.
//
// # The verdict
//
//   - `FAIL`: A write was lost against a promise, doubled, reordered or altered, or a claim was false. The exit status is 1.
//   - `PASS, BUT`: None was, but something was lost for good or a promised time was missed, and each is named. The exit status
//     is 0, or 1 with `--strict`. Times depend on the machine, and are promised only for Ridgeback's load and channel.
//   - `PASS`: None of those. It says that every promise held only if `care_ready_s` and `board_s` came after each server's start.
//
// `missed[]` has the `promise`, the `measure`, what it `took` and the `limit`, for each of these. It has `never` if the screens
// or the board did not come right.
//
//   - Promise 5: `board_s` never came, though it was watched for over 3 s after `settled_s`.
//   - Promise 12: `seen_p99_ms` is over 2 s.
//   - Promise 13: `routine_seen_p99_ms` or `rebuild_seen_p99_ms` is over 3 s. Or `routine_protected_p99_ms`, `copied_p99_ms` or
//     `protected_p99_ms` is over 2 s. Or `care_ready_s` never came, and `care_wrong_s` is over 3 s.
//   - Promise 14: `spread_s` is over two sync periods, or had not come by then. Or a write was lost for good over two periods
//     after it was called copied or safe, though all of one ward's phones survived, or a third of the site's, hubs aside.
//   - Promise 15: The same, for a picture.
//
// # The results
//
// With `--out`, the drill writes these files:
//
//   - `report.json`: The report.
//   - `times.json`: The report's `rebuilds`, without the floor. It is written before the judging, which takes minutes at a
//     large site.
//   - `history.jsonl`: For each write: its input `line`, `id`, `phone`, the `t` at which it was due, the time of each state it
//     was told (`local`, `copied`, `stamped`, `safe`), and its `position`.
//   - `export.jsonl`, `status.json`, `missing.json`: The last server's word.
//   - `scenario.json`, `server-NAME.log`: The scenario with its defaults filled in, and the servers' logs.
//
// The report has these fields:
//
//   - `lost`, `duplicated`, `reordered`, `altered`, `false_claims`: Broken promises. `findings` describes the first few.
//   - `lost_for_good`: Writes that were told `local`, and are neither in the export nor on any living phone. Nothing is
//     excused, and the verdict always gives it.
//   - `pictures_written`, `pictures_lost_for_good`: The part of `written` and of `lost_for_good` that is pictures.
//   - `oldest_lost_s`, `oldest_picture_lost_s`: The greatest age of a write lost for good, when the last disk that had any part of
//     it was destroyed. The first leaves out pictures. Each is 0 if there is none.
//   - `missing_uncounted`: Missing entries that the list counts against no chart. The other counts must equal the drill's own
//     record.
//   - `written`, `recovered`, `missing_listed`, `unheard`, `state`: Writes that were told local, and where the last server
//     ended.
//   - `phones_needed`, `phones_needed_for_essentials`, `phones_counted`: What the first server stated just before it died.
//     `promised_until_s` is there if it promised less than each phone's last sync.
//   - `phone_draws`: How many sets of that many counted phones were tried against their disks. One that lacks anything up to
//     its freshest phone's last sync is a false claim. Every server that dies is tried so.
//   - `safe_p99_ms`, `safe_samples`: From due to safe, in the lead-in, on awake phones that are not slow. A write that is not
//     safe by the first fault counts with its wait so far.
//   - `frozen_safe_p99_ms`, `frozen_samples`: The same, for the other phones' writes during each `phone_frozen`.
//   - `copied_p99_ms`, `copied_samples`: From due to `copied`, for every write on an awake phone in the outage's stretch of
//     real time, slow and cut-off phones included. One that is never copied waits until it is safe, its phone is destroyed, or
//     the run ends. It is `null` if no outage lasts `outage_real_s`.
//   - `seen_p99_ms`, `seen_samples`: The same for each dose and essential record of a patient, until every open phone of that
//     patient's ward has it. The time ends when the app files the record on its chart, so it leaves out folding and
//     drawing. It also ends once a server has stamped the record. Phones share the checking of each signature.
//   - `routine_seen_p99_ms`, `routine_protected_p99_ms`: From due to seen, and to copied or safe, in the lead-in. What is still
//     waiting at the first fault counts with its wait so far.
//   - `copies_recover_s`, `view_recovers_s`: From the end of the last `channel_degraded`, or else from the death that begins the
//     last outage, until writes are steadily copied within 2 s, and seen within 3. Steadily means that no later 10 s has over
//     one late write in a hundred. Each is `null` unless that had lasted 10 s within `recovery_watched_s`, which is the real
//     time that followed before a skip or a server's start.
//   - `outage_air_share`: The busiest channel's share of airtime in that stretch.
//   - `routine_air_bytes`: All traffic before the first fault. Most is from the history, whose few large syncs are not those
//     of a real day.
//   - `routine_air_share`: The busiest channel's share of airtime in the lead-in. A `lead_in_s` of one sync period makes it
//     steady.
//   - `routine_messages`, `outage_messages`: What was said in the lead-in, and in the outage's stretch of real time: the
//     `messages`, `bytes` and `air_s` of each `kind` and `way`. Bytes are without TLS. Messages that cross in one turn share its
//     airtime by their lengths. The ways are as the phone that dialled sees them. Dials, links and searches have rows too, and
//     of those only links have airtime.
//   - `pockets`, `outage_pockets`: With `sync.quiet`, for the `phones` that lay in a pocket throughout the lead-in, or the
//     outage's stretch of real time: the mean `awake_share` of `over_s`, the `most_awake_share`, and the mean `bytes_per_day`
//     at that rate, both ways and with TLS.
//   - `phone_peak_mb`: The largest that any phone's folder has been.
//   - `chart_read_p99_ms`, `chart_reads`: For `chart_reads` steps.
//   - `notes`: What else a reader should know, such as a rebuild that stalled.
//
// `rebuilds[]` has one entry for each `server_starts`. Just before the process starts, the drill reads every phone's disk and
// outbox, and works out what the phones can recover between them, from plain copies or from enough symbols of one seal. Its
// times say when the server, asked up to 50 times a second, first had those positions durably. Sampled charts and the final
// export must confirm that. A time that never came is `null`.
//
//   - `care_ready_s`: The time from which 99% of the open phones stayed right, for at least 10 s and to the end of `watched_s`.
//     Package bedside says when a phone is right.
//   - `care_back_s`: The first time from which they were right for 10 s, if a screen may be 8 s behind and not 3. An app that
//     only syncs every 4 s can meet this, and not the other.
//   - `care_wrong_s`: The last time at which over 1% of the open phones were wrong.
//   - `board_s`: Until the API's `board`, `blood?in_stock` and `report` have each been right for all that the awake phones held.
//     In `gaps` the reads are `?partial`.
//   - `rebuild_seen_p99_ms`, `rebuild_seen_samples`: As `seen_p99_ms`, but no stamp ends a wait. It covers the records from the
//     start to the later of `settled_s` and `care_ready_s`, or else to 3 s before the end of `watched_s`.
//   - `protected_p99_ms`, `protected_samples`: From due to copied or safe, for every write in that time, unless a fault or a shift
//     had its phone out of reach.
//   - `spread_s`: Until the server has the outage's writes, and each ward's phones could bring them all back without it or any
//     hub. Pictures are left out, as are wards with no phone in reach. A hub is a powered phone, or one that has taken three
//     links from others. Beyond `watched_s` and one sync period, it may include skipped time.
//   - `watched_s`, `still_wrong`: For how long the screens were followed, in real time; and what was wrong at the end of that.
//   - `lived_s`: Until the server died, or the run ended.
//   - `rebuild_s`: The time until the server has all that awake phones held, outboxes and carried writes included. A phone
//     whose disk is lost or harmed meanwhile is not waited for.
//   - `essentials_s`: The same for the essential kinds, the last four hours and the outboxes.
//   - `all_phones_s`: The same for every phone that comes back. It includes skipped time, and is right to within a hop.
//   - `backlog_safe_s`: Until the awake phones' writes that had no receipt are safe.
//   - `checkpoint_matches`, `checkpoint_events`: The server's last word on the checkpoint from before it started, or null if
//     it found none; and the events that it covers. A word or a count that the drill's record does not bear out is a false
//     claim.
//   - `settled_s`: The later of `rebuild_s` and `backlog_safe_s`.
//   - `proved_s`: Until the server has decoded all that the checkpoint covers, and given its verdict on it.
//   - `first_read_max_ms`: The slowest of up to eight reads just after `rebuild_s`, of the whole charts of writes drawn from
//     all the history.
//   - `skipped_s`: How much of that was skipped, as while waiting for a phone to wake. Above 0, the times are right only to
//     within a hop.
//   - `charts_in_use_s`: Until a plain read of every patient in care gives all their essential records and last four hours, as
//     far as awake phones held them. The reads go to the API's handler, through the control port so that no token crosses the
//     air. The time is when 32 charts, the 8 oldest and 8 longest among them, have all been read. The rest are then read
//     slowly while the rebuild lasts, and count if they are refused. In `gaps` the reads are `?partial`.
//   - `all_stamped_p99_ms`, `all_safe_p99_ms`, `all_samples`: From due to stamped, and to safe, for every write from the
//     server's start to `rebuild_s`, unless a fault or a shift had its phone out of reach.
//   - `air`: Where the airtime went until `settled_s`: `turns`, `bytes` and `airtime_s` for each of `up_small`, `up_large`,
//     `down_small`, `down_large`, `up_slow` and `down_slow`; and `idle_s`. A small turn has under 600 bytes. Slow phones are
//     only in their own rows.
//   - `messages`, `watched_messages`: As `routine_messages`, until `settled_s` and for `watched_s`.
//   - `spells[]`: The same `messages` for each 5 s of `watched_s`, up to `until_s`.
//   - `time`: When the phones finished each phase, and what the site was doing meanwhile. Package phases describes it.
//   - `rebuild_seen_p50_ms`, `protected_p50_ms`, `all_stamped_p50_ms`: The medians that go with those p99s.
//   - `term_open_s`: Until the server could stamp. A `spare` has none.
//   - `air_bytes`, `server_cpu_s`: Both ways and with TLS, and from the operating system, during `rebuild_s`.
//   - `fetched_bytes`: History and outboxes alone, counted as phones send them, until `rebuild_s` or the server's death. What
//     an interrupted rebuild fetched twice is its starts' sum, less the figure for one that is left alone.
//   - `loop_cpu_s`: The CPU time of the server's one deciding loop, until `settled_s`.
//   - `loop_busiest_share`, `loop_busiest_over_s`: The share of a core that the loop took in its busiest minute of unbroken
//     real time after that. If no stretch lasted a minute, it is of the longest, whose length is given.
//   - `server_peak_mib`: Over the server's life, up to the final export. Like the CPU time, it is measured only on Linux.
//   - `write_p99_ms`, `write_samples`: From due to stamped, from the term's opening to `rebuild_s`, on awake phones that are
//     not slow and have no backlog left.
//   - `events`, `reference_bytes`: The lines that awake phones held, and their size under `xz -6`. Above 24 MiB of lines the
//     size comes from a sample, and `reference_estimated` is set.
//   - `floor_s`: The time that the reference size takes on all channels together.
//   - `rebuild_over_floor`, `essentials_over_floor`, `settled_over_floor`, `air_over_reference`: The ratios.
//   - `series[]`: Points for a plot: `s`, `state`, events `lacking`, `lacking_essential` and `unsafe`, `air_bytes`, `cpu_s`,
//     `loop_cpu_s`.
//
// journal/hard-drill.md compares the emulated Wi-Fi with ns-3, and has the figures of the transfers of 0.3.0 on it.
package drill
