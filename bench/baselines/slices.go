package main

import (
	"slices"

	"github.com/klauspost/compress/zstd"

	"lifeboat/internal/model/event"
)

const pageEvents = 4096

// A page is some events, and their lines under zstd.
type page struct {
	events []int
	packed []byte
}

var packer, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression)) // the options are valid

func (s *site) pack(events []int) *page {
	return &page{events: events, packed: packer.EncodeAll(s.text(events), nil)}
}

// retention works out what each phone keeps under its retention rule. Phones of one scope share their pages.
type retention struct {
	site    *site
	history []line
	now     float64
	pages   map[scope][]*page // newest first; packed when first needed
}

// A scope is a retention's scope, with the ward or the phone that it is about.
type scope struct {
	name string
	of   int
}

// keptBy gives the newest pages of a phone's scope that fit its age limit and budget, oldest first.
func (s *retention) keptBy(phone int) (kept []*page) {
	rule := s.site.RetentionOf(phone)
	key := scope{rule.Scope, map[string]int{"ward": s.site.Ward(phone), "touched": phone}[rule.Scope]}
	if s.pages[key] == nil {
		s.pages[key] = s.cut(key)
	}
	room := int(rule.MaxMB * 1e6)
	for _, p := range s.pages[key] {
		if p.packed == nil {
			*p = *s.site.pack(p.events)
		}
		age := s.now - s.history[p.events[len(p.events)-1]].t
		room -= len(p.packed)
		if room < 0 || rule.MaxAgeH > 0 && age > rule.MaxAgeH*3600 {
			break
		}
		kept = append(kept, p)
	}
	slices.Reverse(kept)
	return kept
}

func (s *retention) cut(key scope) (pages []*page) {
	wanted := map[event.Entity]bool{}
	events := []int{}
	for _, l := range s.history {
		switch _, known := wanted[l.entity]; {
		case key.name == "site", key.name == "touched" && l.author == key.of:
			wanted[l.entity] = true
		case key.name == "ward" && !known:
			wanted[l.entity] = l.entity.Type != "patient" || s.site.Ward(l.author) == key.of
		}
	}
	for i, l := range s.history {
		if wanted[l.entity] {
			events = append(events, i)
		}
	}
	for end := len(events); end > 0; end -= pageEvents {
		pages = append(pages, &page{events: events[max(end-pageEvents, 0):end]})
	}
	return pages
}
