// Package flow shares radio channels whose number, rates and distances are not known.
//
// Bytes cross only on a request, so the server decides who is on the air. Wi-Fi charges for each turn, and loses more
// to collisions with each station that is sending. So a request is several aggregates long, and a channel is best
// filled by one fast phone that always has its next request in hand. A live write must not find a long queue, so no
// more requests are in flight than keep the channels full.
//
// It decides by one rule. A phone's window is the airtime in flight with which it fills a channel by itself: its round
// trip, and two requests or so. Each request takes its share of its phone's window, and a Pacer has room while those
// shares add up to less than the senders that its channels can use (pacer.go). The rest is what that rule needs to know:
//
//	speeds.go    what a byte costs on each phone, and which phones are slow
//	channels.go  how many access points are carrying bytes, from how many bytes arrive
//	paths.go     how much of a round trip is distance, and how much is queue
//	shared.go    how fast a long link is that all the phones share, in place of speeds.go and channels.go
//	jitter.go    how much of the time between two chunks is the path's, and not the radio's
//	chatter.go   how much of it is the apps' short messages
//	latehost.go  how long the server itself takes to read an answer
//	doze.go      whether a silent phone is waiting for a beacon, so that its request takes no room
//	yield.go     which phones share an access point with a transfer that cannot move, and should make way
//
// Turns says which kind of traffic has the next request.
//
// Its invariants:
//  1. Nothing but evidence adds to one sender and a short path. More in flight makes every delay longer, so a belief
//     that rested on delay alone would confirm itself, and the queue would grow without end.
//  2. Each such belief runs out unless it is proved again, or any phone's next answer can disprove it.
//  3. A pacer with nothing in flight has room, and one whose requests bring nothing still lets some through.
package flow
