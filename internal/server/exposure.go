package server

import (
	"maps"
	"slices"
	"time"

	"lifeboat/internal/custody"
	"lifeboat/internal/event"
	"lifeboat/internal/stock"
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
	// Uncounted is the phones whose copies are left out: not heard since the server started, or for 16 hours.
	Uncounted int   `json:"uncounted"`
	Ages      []Age `json:"ages"`
	Room      Room  `json:"room,omitzero"` // absent until most phones have synced, and with fewer than three
}

// Room is how near the phones are to having no room for three copies of the history, when writes stop becoming safe.
type Room struct {
	History  int64  `json:"history_bytes"` // in pages, and in the one that is being filled
	Capacity int64  `json:"capacity_bytes"`
	Warning  string `json:"warning,omitempty"` // from half full
}

func (s *Server) room(pages []stock.Item) (r Room) {
	var rooms []int64
	for _, h := range s.holders {
		if h.keeps() && h.room != 0 {
			rooms = append(rooms, h.room)
		}
	}
	if r.Capacity = custody.Capacity(rooms); r.Capacity <= 0 || 2*len(rooms) <= s.expectedLines() || s.cfg.NoCustody {
		return Room{}
	}
	filling, _ := s.ledger.Filling()
	for _, it := range slices.Concat(pages, s.stock.InPage(filling)) {
		r.History += int64(it.Size)
	}
	const advice = " Enrol more phones, or give them larger budgets."
	if r.History >= r.Capacity {
		r.Warning = "The phones are full, so new writes may never become safe." + advice
	} else if 2*r.History >= r.Capacity {
		r.Warning = "The phones are over half full. Once they are full, new writes stop becoming safe." + advice
	}
	return r
}

// An Age is how well the entries of one stretch of time are copied.
type Age struct {
	UpTo      string `json:"up_to"` // such as 4h0m0s; empty for the oldest
	Entries   int    `json:"entries"`
	MinCopies int    `json:"min_copies"`
}

var ages = []time.Duration{10 * time.Minute, time.Hour, 4 * time.Hour, 24 * time.Hour, 72 * time.Hour}

// Exposure counts the copies on phones.
func (s *Server) Exposure() Exposure {
	s.commit()
	copies, connected := make(custody.Layers, event.SafeCopies), make(custody.Layers, 1)
	byWard := map[string]event.Spans{}
	var sets []event.Spans
	for _, h := range s.holders {
		if !s.reliedOn(h) {
			continue
		}
		whole := h.Holdings.Whole
		if h.session != nil {
			whole = whole.Union(h.session.pending) // its own writes stay in its outbox until they are safe
			connected.Add(whole)
		}
		sets = append(sets, whole)
		copies.Add(whole)
		byWard[h.Ward] = byWard[h.Ward].Union(whole)
	}
	pages, loose := s.catalogue()
	without := func(kept event.Spans) int { return s.ledger.Held(s.extent.Minus(kept)).Len() }
	x := Exposure{
		Server: without(copies[0]), OnePhone: without(copies[1]), TwoPhones: without(copies[2]), Away: without(connected.Top()),
		Uncounted: s.expectedLines() - len(sets), Ages: s.byAge(pages, loose, custody.CountOf(sets)), Room: s.room(pages),
	}
	wards := make(custody.Layers, 2)
	for _, whole := range byWard {
		wards.Add(whole)
	}
	x.Ward = x.Server
	for _, ward := range slices.Sorted(maps.Keys(byWard)) {
		if lost := x.Server + s.ledger.Held(byWard[ward].Minus(wards.Top())).Len(); lost > x.Ward {
			x.Ward, x.WorstWard = lost, ward
		}
	}
	return x
}

// byAge gives the fewest copies of any entry, in each stretch of time that has some. New writes that are not yet
// safe are left out until they are in a page.
func (s *Server) byAge(pages []stock.Item, loose event.Spans, count custody.Count) []Age {
	rows := make([]Age, len(ages)+1)
	add := func(span event.Span, stamped int64) {
		n, _ := slices.BinarySearch(ages, time.Duration(s.wall()/1000-stamped)*time.Second)
		row := &rows[n]
		if fewest := count.Fewest(span); row.Entries == 0 || fewest < row.MinCopies {
			row.MinCopies = fewest
		}
		row.Entries += span.Len()
		if n < len(ages) {
			row.UpTo = ages[n].String()
		}
	}
	for _, it := range pages {
		add(it.Span, it.Time)
	}
	for span := range loose.Minus(stock.Sum(pages).Whole).Minus(s.unsafe).ByPage() {
		if items := s.stock.InPage(span.Page()); len(items) > 0 {
			add(span, items[len(items)-1].Time)
		}
	}
	return slices.DeleteFunc(rows, func(a Age) bool { return a.Entries == 0 })
}
