// Package fleet runs many drills across many machines. Every machine is given the same plan, list of hosts and start
// time, and plays its own share by the clock. Only the product's own links join them. Merge judges what they report.
//
// # The plan
//
// A plan has a `name`, a `seed`, the length of each phase in real seconds, and groups of sites.
//
//   - `enrol_s`: Each first server starts, and its phones enrol.
//   - `history_s`: The phones write the whole history, in turns, with no radio.
//   - `settle_s`: Each phone syncs once, and so takes its share and its custody.
//   - `lead_in_s`: Servers and phones restart with no shortcut, on the radio, and work at the real rate. Then every first
//     server is destroyed.
//   - `run_s`: The timelines play, under load. An outage of more than 40 s is squeezed into 40, with all its writes,
//     unless the plan sets `real_outage`.
//   - `quiet_s`: No more writes. Then each last server's export is counted.
//
// No machine waits for another. One that falls behind shows in the report, as `phones_unsettled`, `lag_s` or `unfinished`. The
// plans in `bench/fleet/plans/` are meant for about 55 phones on each shared core. A Ridgeback whose first server has one core
// needs about 100 s for its history and 50 s to settle, and they allow 200 s for each.
//
// A group has these fields:
//
//   - `name`, `count`: How many sites. Each has its own seed.
//   - `scenario`: A scenario file, relative to the plan. With none, each site draws its own settings and faults.
//   - `phones`, `events`: In place of the scenario's.
//   - `crews`: How many machines each site's phones are spread over, at most.
//   - `dedicated`: Each of the site's two server machines runs nothing else. They come first in the list of hosts.
//   - `outside_mbit_s`: Leaves out the emulated radio. You cap the second server's link to this rate, once the history has
//     settled.
//
// A site's first server is on an even machine, and its replacements are on the next one. The emulated radio runs in front of
// the server, on its machine.
//
// A timeline must destroy the first server at 0, and then run one server at a time, on a `blank` disk or its `own`. It may
// also use `drop_replies`, `channel_down`, `channel_degraded`, `phone_offline`, `phone_blackholed`, `phone_roams`,
// `phone_asleep`, `phone_power_cut`, `phone_lost` and `phone_clock`. Shifts and screens are not played: every phone is awake
// unless a step says otherwise.
//
// # Copies between phones
//
// From the lead-in on, each native phone listens on a port of its own, so the machines must reach each other on any TCP port.
// Phones learn their hubs from the server, and do not use mDNS. Their links are real sockets, which take no airtime on the
// emulated radio. `phone_offline`, `phone_blackholed`, and `channel_down` on a phone's own channel, close its links to other
// phones and refuse new ones. `bench/fleet/plans/copies.json` destroys two phones of each site late in an outage.
//
// # Faults from outside
//
// Each is given with what to do about it, and what it means.
//
//   - Power cut: Run the same command again. Its servers and phones restart on what they had flushed.
//   - Partition: Heal it well before the end. Its phones write offline, and its servers wait.
//   - Machine destroyed: Merge without its result. Its phones are lost. If it held a site's last server, that site cannot be
//     judged, and the fleet fails.
//
// # How it is judged
//
// Each group of phones records, for each boot of each phone, how many writes were called local and safe, a digest of their
// contents in order, and a digest of the positions that they were told. The last server's machine makes the same digests from
// the export. `merge` compares them. A site of more than 250 phones is compared by machine, not by boot, which keeps each
// result file under 50 KB.
//
//   - `lost`: Writes that are absent, though called local on a phone that lives, safe on any phone, or copied at a site that
//     lost at most two phones. One that is still in its phone's outbox counts. Where a site lost three phones or more, those
//     listed as gaps are excused.
//   - `duplicated`: Events exported twice.
//   - `reordered`: Events out of their boot's order or the order of positions, and boots whose history changed position.
//   - `altered`: Boots exported with other contents, another author, or events that they never wrote.
//   - `false_claims`: `whole` with a gap, with a lost phone, or before more history came; or a count above the export's.
//   - `unfinished`: Writes absent from a server that was still rebuilding.
//   - `written`, `recovered`: Writes in the surviving records, and events in the exports.
//   - `matched`, `placed`: Recovered events whose contents, and then also positions, a digest confirmed.
//   - `copied`, `rescued`: Writes that were called copied; and writes of destroyed phones that were recovered, though never
//     called safe.
//   - `copied_s`: For each write that was due before a site's first replacement started, and after its first server died,
//     the seconds until it was copied. One that was not copied by then counts with its wait, and under `uncopied`.
//   - `phones_stranded`: Phones that wrote in that outage, and had none of those writes copied.
//   - `forfeited`: Writes that went with their phones, within the promises.
//   - `phones_waiting`, `stragglers`: Living phones that ended with a write not yet safe, and the worst of them: outbox, link
//     and last error. This breaks no promise, but after a quiet spell it needs explaining.
//   - `lag_s`: For each machine, the most that a sleep overran from the lead-in on. It tells a starved machine from a stuck
//     phone.
//   - `rebuild_s`: From the last server's due start until it had every old entry that it ever got, and had stamped the
//     backlog. It includes the time that any phone was kept away by a fault. For a site that did not finish, it is only a
//     lower bound.
//   - `rebuild_over_floor`: That, over the time that `xz -6` of the site's lines takes at the rate of all its channels.
//
// A fleet checks less than the drill does on one machine. It does not see what each phone holds, so it cannot count the copies
// of a safe write, check what an author had seen, or check the entities named for a gap. The writes of a destroyed machine's
// phones are checked only for order and repeats, since their record goes with them.
package fleet
