// Package phases says where the time went after a server started: when each phone finished each phase, what the server,
// the air and the phones were doing meanwhile, and which phones were last. It judges nothing.
//
// It covers the phones that were awake as the server started, until time is first skipped.
//
// # The phases
//
//   - `connected`: The server has welcomed the phone.
//   - `backlog_safe`: Every write that was in its outbox without a receipt is safe.
//   - `first_list`: It has a list of the charts in use from this server.
//   - `first_right`: Its screens are right, as package bedside judges them, for the first time since it had that list.
//   - `stays_right`: They were never seen to be wrong again.
//   - `pages_given`: It has sent the last piece of history that it was asked for. A phone that sent none is left out.
//   - `synced`: Its first sync with this server has ended, and was not lean.
//
// Each has `half_s`, `most_s` and `last_s`: when half of its `phones` had finished, nine in ten, and all. A time is null
// if it never came. `last` describes the five last phones, up to the time that each finished.
//
// # The shares
//
// Each phase's `shares` are from the server's start to `most_s`. `spells` has the same for every five seconds.
//
//   - `server_cores`, `server_loop`: The CPU time of the server and of its deciding loop, in cores.
//   - `server_disk`: The share of the time in which it was waiting for a sync of its store.
//   - `air`, `air_slow`, `air_small`: The share of all channels' time that was in use; the part of that which slow phones took;
//     and the part that other phones' small turns took.
//   - `phone_app`: The mean share of a phone's time in which its app was at work, on this machine's processors.
//   - `phone_sending`, `phone_queued`: The same, for its packets being on the air, either way; and for some of them waiting for a turn.
//     For the rest of the time it has nothing on its way. Its disk takes no time in a drill.
package phases
