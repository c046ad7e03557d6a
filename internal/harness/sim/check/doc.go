// Package check holds a simulated site to Lifeboat's promises. It keeps its own record of what was written, told,
// stored and lost, and shares no logic with the servers and phones that it judges.
//
// # What is checked
//
// Each promise is checked while a story runs, and most are checked again after it.
//
// `internal/harness/sim/check` keeps its own record of every write, every notice, and every run and share that each disk has
// stored or dropped. A share is checked by coding its page again, and its symbols are then counted by seal and by enrolment.
// Its tests plant a fault for each check.
//
//   - Nothing lost. A write is on its author's phone until it is safe. From then on, after each step and whenever a copy or a
//     symbol goes, the write must outlive any two phones, and have three plain copies or twice the symbols that decode. Only a
//     fault, or a budget that the phone's runs and shares alone have passed, is an excuse. After the story: The history has
//     every body that the reachable disks hold or can decode, or, if a server's revocation excludes it, the review has. Each
//     safe write outlives any two phones again, counting only sound copies and symbols.
//   - Nothing twice. No id is used again. A form that is submitted twice is one write. After the story: Each event comes once.
//   - Nothing reordered. No position ever means two things. A boot is linked to the last write on its disk, confirmed or not.
//     Charts and the history follow their authors' order across boots, and what those had seen. After the story: No write is
//     stamped below one that was safe before it was sent, unless both terms were open at once with no freeze between, or the
//     clocks that the two servers could go by were in the wrong order. Each event is at its earliest surviving stamp. A
//     phone's order is doubted only if an event of it is missing.
//   - Nothing hidden. `whole`, `caught-up` and a chart's standing are held against every phone that the standing does not
//     name, and a chart's against both spellings of its key, which a third of sites have. A `whole` that is not stale has all
//     that was safe 18 s ago, on any server. Stamped means durable on a server. A receipt names the entries before it. An
//     author never claims to have seen more than it was given. After the story: Every missing position is listed, by name
//     where any index survives.
//   - Care never waits. No write is refused or set aside. After the story: A server stamps, hears every phone, and every write
//     becomes safe, by the deadlines below.
//   - One answer. A chart changes only when its version does. After the story: Two servers agree on the history and every
//     fingerprint. Each chart is its entity's share of the history.
//   - No strangers. Nothing is stored that was not written. No record or roster goes to a stranger or a revoked phone. An
//     operator's act that was called done is on every later server that says `whole`. If a server's revocation has voided it,
//     it still takes its right away, or is named. After the story: A connected revoked phone's writes are in the history or
//     the review. No void position counts as unsafe, or as an exception once its event is in the history.
//   - Enough phones. After each step and every 2 s, the k counted phones that have least of each write must be able to give
//     it, if one of them has synced since it was stamped. Phones that have lost something since their last report are left
//     out. Where the site's time has been wrong, only syncs that were brought up to the present count.
//   - Copied. A write is called copied only once three enrolments in two wards have had it durably. From then on it must
//     outlive any two phones. A holder has only what was written, and a standing is held against what heard phones carry.
//     After the story: The history or the review has all that is carried, and holders keep only what waits for review.
//   - Proved the same. Every checkpoint's count and fingerprint are worked out again from the record, and three phones must
//     have had what it covers. No history may differ from one, and one that is not matched must be under `except`. A revoked
//     server's is never used. Counts of absent entries must be exact.
//
// Once the faults have ended and one server has held one term, no phone may lose its connection, but for 15 s in which it
// gives up a broken one, and once for each damaged file of a server's. Every write must be stamped within 30 s, and so must
// one more that each phone then makes. Where no phone has a budget (nor, with custody off, a scope) it must be safe 15 s
// later, plus a round trip for each page and each 2 KiB to be copied.
//
// The checks excuse what the limits excuse, and nothing is demanded of a forging phone's own runs. A phone with damage is
// given the syncs that its scrub needs to find it.
//
// The simulator leaves out TLS, addresses and discovery (a phone dials any server in reach), airtime, the real disk format and
// the USB copy. It models the hosts' choice of role in a few lines and does not run it. The drill, `internal/harness/e2e` and
// the independent check cover those.
package check
