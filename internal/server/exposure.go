package server

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"lifeboat/internal/custody"
	"lifeboat/internal/event"
	"lifeboat/internal/stock"
)

// Exposure answers "if the server died now, what would be lost?", in entries that this server holds. It goes by
// what each phone last reported, and counts no spare, no copy and no slice, so it errs on the bad side.
type Exposure struct {
	Server    int    `json:"server"`     // lost with the server alone
	OnePhone  int    `json:"one_phone"`  // at risk if any one phone goes with it
	TwoPhones int    `json:"two_phones"` // or any two
	Ward      int    `json:"ward"`       // lost if the worst ward's phones all go with it
	WorstWard string `json:"worst_ward"`
	Ages      []Age  `json:"ages"`
	Room      Room   `json:"room,omitzero"` // absent until most phones have synced, and with fewer than three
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

// An Age is how well the pages of one stretch of time are copied.
type Age struct {
	UpTo      string `json:"up_to"` // such as 4h0m0s; empty for the oldest
	Entries   int    `json:"entries"`
	MinCopies int    `json:"min_copies"`
}

var ages = []time.Duration{10 * time.Minute, time.Hour, 4 * time.Hour, 24 * time.Hour, 72 * time.Hour}

// Exposure counts the copies on phones.
func (s *Server) Exposure() Exposure {
	s.commit()
	copies, byWard := make(custody.Layers, event.SafeCopies), map[string]event.Spans{}
	pages, _ := s.catalogue()
	counts := make([]int, len(pages))
	for _, h := range s.holders {
		if !h.keeps() {
			continue
		}
		whole := h.Holdings.Whole
		custody.Each(pages, whole, func(i int) { counts[i]++ })
		if h.session != nil {
			whole = whole.Union(h.session.pending) // its own writes stay in its outbox until they are safe
		}
		copies.Add(whole)
		byWard[h.Ward] = byWard[h.Ward].Union(whole)
	}
	without := func(kept event.Spans) int { return s.ledger.Held(s.extent.Minus(kept)).Len() }
	x := Exposure{Server: without(copies[0]), OnePhone: without(copies[1]), TwoPhones: without(copies[2]), Ages: []Age{}, Room: s.room(pages)}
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
	byAge := make([]Age, len(ages)+1)
	for i, it := range pages {
		n, _ := slices.BinarySearch(ages, time.Duration(s.wall()/1000-it.Time)*time.Second)
		if byAge[n].Entries == 0 || counts[i] < byAge[n].MinCopies {
			byAge[n].MinCopies = counts[i]
		}
		if byAge[n].Entries += it.Span.Len(); n < len(ages) {
			byAge[n].UpTo = cmp.Or(byAge[n].UpTo, ages[n].String())
		}
	}
	x.Ages = append(x.Ages, slices.DeleteFunc(byAge, func(a Age) bool { return a.Entries == 0 })...)
	return x
}
