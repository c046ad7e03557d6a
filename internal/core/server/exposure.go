package server

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/core/custody"
	"lifeboat/internal/model/event"
)

// Exposure answers "if the server died now, what would be lost?", in entries that this server holds. It goes by
// what each phone last reported, and counts no spare, no copy, no slice and no phone long silent, so it errs on the bad side.
type Exposure struct {
	Server    int    `json:"server"`     // lost with the server alone
	OnePhone  int    `json:"one_phone"`  // at risk if any one phone goes with it
	TwoPhones int    `json:"two_phones"` // or any two
	Ward      int    `json:"ward"`       // lost if the worst ward's phones all go with it
	WorstWard string `json:"worst_ward"`
	// Away is lost if only the phones that are connected now outlive the server.
	Away int `json:"away"`
	// Uncounted is the phones whose copies are left out: not heard since the server started, or for too long.
	Uncounted int   `json:"uncounted"`
	Ages      []Age `json:"ages"`
	Room      Room  `json:"room,omitzero"` // absent until most phones have synced, and with fewer than three
	// RoomUntil is the day on which room will run short at the last day's rate.
	RoomUntil string `json:"room_until,omitempty"`
	// Large is absent until there is a large body.
	Large LargeRoom `json:"large_bodies,omitzero"`
	Promise
	Warnings []string `json:"warnings"` // about the promise, and about large bodies
}

// An Age is how well the entries of one stretch of time are copied.
type Age struct {
	UpTo      string `json:"up_to"` // such as 4h0m0s; empty for the oldest
	Entries   int    `json:"entries"`
	MinCopies int    `json:"min_copies"`
}

var ages = []time.Duration{10 * time.Minute, time.Hour, 4 * time.Hour, 24 * time.Hour, 72 * time.Hour}

// Exposure counts the copies and the symbols on phones.
func (s *Server) Exposure() Exposure {
	ofWard := map[string][]event.Spans{}
	var sets, wholes, reachable []event.Spans
	for _, h := range s.clients.All {
		if !s.reliedOn(h) {
			continue
		}
		whole := h.Holdings.Whole
		if h.Session != nil {
			whole = whole.Union(s.receipts.Pending(h.Session)) // its own writes stay in its outbox until they are safe
			reachable = append(reachable, whole)
		}
		sets = append(sets, s.history.OverApart(whole))
		wholes = append(wholes, whole)
		ofWard[h.Ward] = append(ofWard[h.Ward], whole)
	}
	copies := custody.LayersOf(wholes, event.SafeCopies)
	connected := custody.LayersOf(reachable, 1)
	pages, loose := s.catalogue()
	tally := s.tally(pages, s.reliedOn)
	all := s.outliving(tally, s.reliedOn)
	isOnline := func(h *holder) bool { return s.reliedOn(h) && h.Session != nil }
	online := s.outliving(s.tally(pages, isOnline), isOnline)
	without := func(plain, coded event.Spans) int {
		return s.ledger.CountHeld(s.history.Extent.Minus(plain).Minus(coded))
	}
	x := Exposure{
		Server: without(copies[0], all(0)), OnePhone: without(copies[1], all(1)),
		TwoPhones: without(copies[2], all(2)), Away: without(connected.Top(), online(0)),
		Uncounted: s.clients.ExpectedLines() - len(sets), Ages: s.byAge(tally, loose, custody.CountOf(sets)), Room: s.room(pages),
	}
	x.Promise = s.promise(tally)
	x.Large = s.largeRoom(pages)
	x.Warnings = append(s.promiseWarnings(x.Promise), x.Large.warnings()...)
	x.RoomUntil = s.roomUntil(x.Room, pages)
	byWard := map[string]event.Spans{}
	for ward, wholes := range ofWard {
		byWard[ward] = custody.LayersOf(wholes, 1).Top()
	}
	wards := custody.LayersOf(slices.Collect(maps.Values(byWard)), 2)
	x.Ward = x.Server
	for _, ward := range slices.Sorted(maps.Keys(byWard)) {
		elsewhere := func(h *holder) bool { return s.reliedOn(h) && h.Ward != ward }
		others := s.outliving(s.tally(pages, elsewhere), elsewhere)
		if lost := without(copies[0].Minus(byWard[ward].Minus(wards.Top())), others(0)); lost > x.Ward {
			x.Ward = lost
			x.WorstWard = ward
		}
	}
	return x
}

// outliving gives what the symbols of a tally's phones would decode to, after the loss of any so many of them.
func (s *Server) outliving(tally *custody.Tally, counts func(*holder) bool) func(phones int) event.Spans {
	album := s.album(counts)
	return func(phones int) event.Spans {
		return s.history.LessApart(tally.Outlives(phones)).Union(album.Outlives(phones))
	}
}

// byAge gives the fewest copies of any entry, in each stretch of time that has some. New writes that are not yet
// safe are left out until they are in a page. Shares count for as many copies as they could decode.
func (s *Server) byAge(tally *custody.Tally, loose event.Spans, count custody.Count) []Age {
	rows := make([]Age, len(ages)+1)
	add := func(span event.Span, stamped int64, coded int) {
		n, _ := slices.BinarySearch(ages, time.Duration(s.clock.Wall()/1000-stamped)*time.Second)
		row := &rows[n]
		if fewest := count.Fewest(span) + coded; row.Entries == 0 || fewest < row.MinCopies {
			row.MinCopies = fewest
		}
		row.Entries += span.Len()
		if n < len(ages) {
			row.UpTo = ages[n].String()
		}
	}
	for i, page := range tally.Pages() {
		add(page.Span, page.Time, tally.Times(i, 0))
	}
	for span := range s.history.LessApart(loose).Minus(tally.Pages().Spans()).Minus(s.replicator.Unsafe()).ByPage() {
		if items := s.runStore.InPage(span.Page()); len(items) > 0 {
			add(span, items[len(items)-1].Time, 0)
		}
	}
	return slices.DeleteFunc(rows, func(a Age) bool { return a.Entries == 0 })
}
