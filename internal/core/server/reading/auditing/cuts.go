package auditing

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"math"
	"slices"

	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// This file works out the times for which the log may lack a lost server's entries.
//
// A cut begins with the last that is known of a term whose log has no end. It lasts until there is evidence that its server
// had stopped: that server opened another term, an operator started a new one in its place, or it was revoked. A spare or a standby that
// takes over by itself is no such evidence, since the other may only be cut off, and go on giving out records.

// A Cut is a time in which a server was lost, and may have taken entries with it. It is in Unix seconds.
type Cut struct {
	From  int64 // the last that is known of that server
	Until int64 // when it is known to have stopped, or math.MaxInt64
}

// A termsLog is what the roster says of one term.
type termsLog struct {
	term    event.Term
	server  trust.Key
	opened  int64
	isNew   bool // the site had not heard of its server before
	revoked bool
	unended bool
	reached uint32 // how far its log is known to have come, if it is unended
}

func termsOf(members *roster.Roster, unended map[event.Term]uint32) (terms []termsLog) {
	firstSeen := map[trust.Key]int64{}
	for _, seen := range members.Servers() {
		firstSeen[seen.Key] = seen.Time
	}
	for _, span := range members.Vector() {
		t := termsLog{term: span.Term, opened: members.OpenedAt(span.Term)}
		t.server, _ = members.ServerOf(t.term)
		seen, known := firstSeen[t.server]
		t.isNew, t.revoked = !known || seen >= t.opened, members.ServerRevoked(t.server)
		t.reached, t.unended = unended[t.term]
		terms = append(terms, t)
	}
	return terms
}

// endMark says where a term's log ended.
func endMark(term event.Term, entries uint32) string { return fmt.Sprint(uint64(term), entries) }

// NoteRevoked marks the time from which a server is no longer expected to bring its entries.
func (l *Log) NoteRevoked(server trust.Key) {
	l.Note(access.Entry{Time: l.clock.Site() / 1000, Action: access.RevokedServer, Detail: hex.EncodeToString(server[:])})
}

// endings are what the log's own entries say of how far each server came.
type endings struct {
	last    map[event.Term]int64
	ended   map[string]bool  // by endMark
	revoked map[string]int64 // by the server's key
}

func newEndings() endings {
	return endings{last: map[event.Term]int64{}, ended: map[string]bool{}, revoked: map[string]int64{}}
}

// take notes some entries of a term, and returns them without the marks.
func (n endings) take(term event.Term, entries []access.Entry) []access.Entry {
	return slices.DeleteFunc(entries, func(e access.Entry) bool {
		if e.Actor.Phone != 0 { // a phone's clock may say anything, and so may a stolen phone
			return false
		}
		n.last[term] = max(n.last[term], e.Time)
		ended, revoked := e.Action == access.StoodDown, e.Action == access.RevokedServer
		if ended {
			n.ended[e.Detail] = true
		} else if revoked {
			n.revoked[e.Detail] = max(n.revoked[e.Detail], e.Time)
		}
		return ended || revoked
	})
}

// cuts gives them in order, with those that touch joined.
func (n endings) cuts(terms []termsLog) (joined []Cut) {
	var cuts []Cut
	for _, t := range terms {
		if t.unended && !n.ended[endMark(t.term, t.reached)] {
			from := max(t.opened, n.last[t.term])
			cuts = append(cuts, Cut{From: from, Until: n.stoppedBy(t, from, terms)})
		}
	}
	slices.SortFunc(cuts, func(a, b Cut) int { return cmp.Compare(a.From, b.From) })
	for _, cut := range cuts {
		if last := len(joined) - 1; last >= 0 && joined[last].Until >= cut.From {
			joined[last].Until = max(joined[last].Until, cut.Until)
		} else {
			joined = append(joined, cut)
		}
	}
	return joined
}

// stoppedBy is the first time after another by which a term's server counts as having stopped.
func (n endings) stoppedBy(lost termsLog, after int64, terms []termsLog) int64 {
	until, marked := n.revoked[hex.EncodeToString(lost.server[:])]
	if !marked || until <= after {
		until = math.MaxInt64
	}
	// A change of kit leaves no mark, and nor did a revocation up to 0.8.0.
	endsAtAnyTerm := lost.revoked && until == math.MaxInt64
	next := true // a new server says nothing of any but the one whose place it takes
	for _, t := range terms {
		if t.opened > after && (t.isNew && next || t.server == lost.server || endsAtAnyTerm) {
			until = min(until, t.opened)
		}
		next = next && (t.opened <= after || t.server == lost.server)
	}
	return until
}
