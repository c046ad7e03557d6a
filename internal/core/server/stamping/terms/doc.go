// Package terms decides when a server opens a term, what its number is, and when the server must stop stamping in it.
//
// A term is one unbroken spell of stamping by one server. History is in the order of terms, and phones take nothing from
// a term below the highest that they know. There is no election: any server with the site's kit may open one.
//
// Its invariants:
//  1. A term is never resumed. Every start, and every freeze, opens a new one, since the server cannot know what another
//     did meanwhile. Only news of another server's term begins the roll call again.
//  2. A new term is above every one that has been heard of, and no lower than the clock's number. Otherwise its
//     writes would land before those of a term that it has not heard of.
//  3. The first term needs a roster, and waits for most phones or for a fair sample of them. A revocation that most phones
//     know of is then known before anything is sent. History and charts wait until the server has stopped listening.
//  4. News of a higher term ends the open one. Its server may have stamped and released things behind this one's back.
//  5. A server that keeps being overtaken waits longer each time, so that two of them do not take turns for ever.
//
// # A term's number
//
// The number is the time since the start of 2025, in quarters of a second, or one more than the highest known term if that is
// greater. So the terms of any two sites are in order of time, and one site can take over another's entries at their own
// positions. A kit that is dated from 2010 to 2024, or from 2035, counts from its own date, as all did up to 0.8.0. A site's
// first term goes by its kit's date. Any other goes by the server's own
// clock, with two exceptions. If that is earlier than the kit or than a known term, it goes by the phones' clocks, even one
// phone's. If it is over 26 hours ahead of the phones' vote, and no known term is, it goes by that vote.
//
// # Limits
//
// These bound promise 5 in docs/internals/promises.md.
//
//   - A server with a spare waits 1.2 s after a freeze, and so do its callers. One that keeps meeting higher terms waits up to 16 s.
package terms
