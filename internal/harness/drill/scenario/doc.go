// Package scenario describes a drill: the site, its radio, its workload and a timeline of faults.
//
// A scenario is one JSON object that tells `lifeboat drill` what site to build and what to do to it. Every field is optional.
// A value that cannot work is refused before anything starts; an unknown field, or a step that selects no phone, gets a
// warning.
//
//	{
//	  "events": 50000,
//	  "phones": {"count": 30, "wards": 3},
//	  "timeline": [
//	    {"at_s": 0, "do": "server_dies"},
//	    {"at_s": 5, "do": "phone_lost", "phones": "3,17"},
//	    {"at_s": 600, "do": "server_starts"}
//	  ]
//	}
//
// Times are seconds from `t` = 0, and history is negative. Phones are numbered from 0 and selected by `all`, `none` or a list
// such as `2,10-19,20-99/4` (every fourth). Where several rules select one phone, the first applies.
//
// # The site
//
// These fields describe the site:
//
//   - `name`, `seed` (default: `drill`, 1). The seed fixes the writes and the radio's losses.
//   - `run_s` (default: 600 s after the last step). When the run ends at the latest.
//   - `lead_in_s` (default: 10). Real time played before the first fault.
//   - `outage_real_s` (default: 20). Real time played in an outage, to measure copying between phones. It is at least 20, or 0
//     to measure nothing.
//   - `watch_s` (default: 600). The most real time that is played from a server's start, for the open apps and the server's
//     board to come right. With 0, they are followed only while time is real for other reasons.
//   - `events`, `history_hours` (default: 20,000 and 72). Generated writes up to `t` = −600.
//   - `played_hours` (default: all). Only the last so many hours are played through the phones. The rest is stamped directly,
//     at about 100,000 writes a second, by staff who each stay five weeks. They all retire, and the scenario's phones join and
//     are sent their shares of it. Every write is judged.
//   - `writes_per_s` (default: 5). The rate from then on, in addition to `events`.
//   - `photos` (default: none). `per_day`, `kb`: writes of the kind `photo`, from the start of the history and in addition to
//     `events`. Each body has `kb` thousand random bytes, in base 64.
//   - `phones.count`, `phones.wards` (default: 24, 6). Phone n is in ward n mod `wards`.
//   - `phones.native` (default: `all`). The phones that listen for others, and use mDNS. The rest stand in for browsers: they
//     only dial the hubs that they have been told of. They use TLS, so WebRTC's handshakes and checks are not charged to the
//     air.
//   - `phones.powered` (default: `none`). Phones that are always on, whatever their shift and screen. Native ones run with
//     `--powered`.
//   - `phones.wired` (default: `none`). Devices on a cable to their access point, whose own hop takes no air. Every fault still
//     applies to them.
//   - `retention[]` (default: `site`, 16 MB). `phones`, `scope` (`site`, `ward`, `touched`), `max_mb`, `max_age_h`,
//     `keep_all`. An age or a narrower scope says what stays readable. With neither, that is the last day, or with `custody`
//     off, all that fits.
//   - `custody` (default: `true`). With `false` there are no shares: phones only copy on their period and drop their oldest.
//   - `sync` (default: 300, 30, 1). `period_s`, `jitter_s`, `screen_on_share`. A screen is on for its share of every ten
//     minutes.
//   - `sync.background` (default: `true`). Whether a phone wakes by itself to sync. See the app's phones.
//   - `sync.quiet` (default: `false`). Native phones run the quiet mode while their screens are off. Without it they wake for
//     30 s in each period, or in each 15 minutes while off shift.
//   - `shifts[]` (default: none). `phones`, `start_hour`, `hours` (12), `off_shift` (`dozing`; or `awake`, `away`), counted
//     from `local_hour_at_zero`.
//   - `server` (default: 2, 1024, 0). `cores`, `memory_mib`, `fsync_ms`; `page_size` in entries; and `disk_mb_s`, which caps
//     all that the server writes, with no cache in front.
//   - `server.cpu_slowdown` (default: 1). Each of its cores is this many times slower. Above 1, the drill runs only on Linux.
//   - `channels[]` (default: one, 20 Mbit/s and 5 ms). See below.
//
// # Phones that run the app
//
// With `"sync": {"background": false}`, phones behave as the web app does:
//
//   - A phone is reachable only while its screen is on, and for 30 s after its own write. Then it stops at once, in the middle
//     of a transfer too.
//   - It makes one attempt to connect at a time, for up to 8 s. After a run of failures it holds each back for up to 5 s, as
//     Chromium does.
//   - An open phone stays open while a server that it can reach is rebuilding.
//
// # The radio
//
// Each channel has these fields:
//
//   - `name`, `phones` (default: `channel-N`, `all`). Every phone must be on some channel.
//   - `mbit_s` (default: no limit). One packet of up to 1,460 bytes is on the air at a time, whoever sends it.
//   - `queue_kb` (default: 256). Packets leave in the order they entered. When the queue is full, senders add one each in
//     turn.
//   - `rtt_ms` (default: 0). Half is added to each packet. Connecting costs a round trip through the queue.
//   - `loss` (default: 0). A lost packet is sent again at once, so loss costs airtime.
//   - `contention_penalty` (default: 0). Airtime is multiplied by 1 + penalty × phones with a packet waiting in either
//     direction.
//   - `server_link` (default: `wired`). With `wifi`, each packet to or from the server takes airtime twice. Its bytes are
//     counted once.
//   - `slow_phones[]` (default: none). `phones`, `mbit_s`: their packets occupy the channel at that rate.
//
// The rate applies to what sockets are given, TLS included. On such a plain channel only bytes take time, as on a cable.
//
// A byte between two phones takes airtime twice: on the sender's channel at the sender's rate, and then on the receiver's at
// the receiver's. Every fault that cuts a phone from a server cuts it from other phones in the same way. A search by mDNS
// costs a query, and an answer from every phone that announces itself, or from every server.
//
// # Wi-Fi
//
// A channel with `wifi` charges for each turn on the air. Each direction of each connection has its own queue, the queues take
// turns, and `queue_kb` has no effect. Bytes that wait in a queue together share packets and turns. The values below are
// fitted to 802.11n in ns-3, with `mbit_s` 20 and `contention_penalty` 0. A field that is left out costs nothing.
//
//   - `access_us` (fitted value: 70). Each turn costs this, and so does the TCP acknowledgement that answers it.
//   - `slow_access_us` (fitted value: 700). The same for a slow phone, which also sends one packet in a turn. It defaults to
//     `access_us`.
//   - `header_bytes` (fitted value: 90). Each packet carries this much more.
//   - `collisions` (fitted value: 0.07). Airtime is multiplied by 1 + this × log2(senders waiting). The access point is one
//     sender.
//   - `aggregate_ms` (fitted value: 4). One turn carries up to this much of one queue's packets, which all arrive at its end.
//   - `doze_after_ms`, `dtim_ms` (fitted value: not fitted). A phone that has been silent this long receives nothing until the
//     next multiple of `dtim_ms`, or until it sends.
//
// Slow start, hidden stations and rate adaptation are not modelled.
//
// # The timeline
//
// Each step has `at_s` and `do`. One that lasts has `for_s`, and without it lasts to the end. Server `A` runs from the start.
// A step that names no server means the one that started last, and a new one takes the next letter. These are the values of
// `do`, with their arguments. The first value of an argument is its default.
//
//   - `server_dies`: `disk`: `destroyed`, `unsynced_lost`; `or_at_progress`. Connections hang. Dials go unanswered, and are
//     repeated after 1, 2, 4… s.
//   - `server_starts`: `disk`: `blank`, `own`, `usb`, `image:NAME`; `address`: `same`, `new`; `clock_offset_s`.
//   - `server_backup`, `phone_backup`: `image`.
//   - `server_disk_full`.
//   - `channel_down`, `channel_degraded`: `channel`; `mbit_s`, `loss`.
//   - `partition`: `sides[]`, each with `servers` and `phones`.
//   - `phone_changes_side`: `side`, from 0.
//   - `phone_blackholed`: Like a partition or a channel that is down, it is silent, and traffic resumes at TCP's next
//     retransmission.
//   - `phone_frozen`: A phone in a pocket: it takes no writes and says nothing, and the server's socket stays open. The report
//     times the other phones' writes for the first 13 s.
//   - `phone_fades`: `mbit_s`: 0.05. Only a trickle gets through, each way. The connection stays up, and the air stays free.
//   - `drop_replies`: A connection that has lost a reply never hears another.
//   - `phone_offline`, `phone_roams`: `channel`, for roaming. The phone sees its connections fail. The server does not.
//   - `phone_asleep`, `phone_power_cut`: A power cut with no `for_s` restarts the phone at once.
//   - `phone_lost`, `phone_wiped`, `phone_joins`: A phone whose first step is `phone_joins` is not enrolled before it.
//   - `phone_restored`: `image`, `copy_of`. `copy_of` makes it a clone of that phone.
//   - `phone_corrupted`: `mode`: `bit_flips`, `truncate_tail`, `zero_pages`; `amount`.
//   - `phone_clock`, `phone_storage_squeeze`: `offset_s`; `max_mb`.
//   - `operator_writes_off`.
//   - `foreign_phones`, `chart_reads`: `count`; `per_s`.
//
// `drop_replies`, `operator_writes_off` and every `phone_` step also take `phones`. With `busiest`, the step falls on only
// that many of them: those that send most in the next 200 ms. That hits a phone in the middle of a transfer. With
// `"but_needed": true`, it spares as many counted phones, drawn by the seed and its `draw`, as the last server to die said are
// enough.
//
// A `phone_lost` or `phone_joins` that is 36 hours or more before `t` = 0, and before every other step but backups, is a
// change of staff in the history. The server is not told of a leaver, and the judge does not excuse one: by the end, every
// safe write must again outlive any two phones. `bench/mission.py --turnover` writes such steps.
//
// # The writes
//
// The generator plays a field hospital with three beds to a phone, using the kinds in docs/reference/records.md. A few beds
// get much of the care, patients are admitted and discharged, and about nine writes in ten are made in the author's own ward.
// Only a phone that is on shift and in use writes. Each of those is as likely to as any other, whether or not a server runs.
// To see the lines:
//
//	go run ./internal/harness/drill/workload/dump -events 1000
//
// `--events FILE` plays such lines instead: each is a write with `phone` and `t`, in time order.
package scenario
