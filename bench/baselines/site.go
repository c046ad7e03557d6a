package main

import (
	"errors"
	"slices"

	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// A site is a scenario at the moment when its blank server starts.
type site struct {
	*scenario.Scenario
	events []line
	phones []*phone // those that are awake
}

type line struct {
	text   []byte
	t      float64
	author int
	entity event.Entity
}

// A phone has some of the history, oldest first, and the writes that it made in the outage.
type phone struct {
	number int
	pages  []*page
	outbox *page
}

func newSite(s *scenario.Scenario) (*site, error) {
	params := s.Workload()
	outages := s.Outages()
	if len(outages) == 0 {
		return nil, errors.New("the scenario's server never dies")
	}
	died := outages[0].From
	back := outages[0].To
	site := &site{Scenario: s}
	history := 0
	outboxes := map[int][]int{}
	for e, err := range workload.Generate(params) {
		if err != nil || e.T >= back {
			break
		}
		if e.T < died {
			history++
		} else {
			outboxes[e.Phone] = append(outboxes[e.Phone], len(site.events))
		}
		site.events = append(site.events, line{e.Text, e.T, e.Phone, e.Write.Entities[0]})
	}
	retention := retention{site: site, history: site.events[:history], now: died, pages: map[scope][]*page{}}
	for n := range s.Phones.Count {
		if params.Able(n, back) {
			site.phones = append(site.phones, &phone{number: n, pages: retention.keptBy(n), outbox: site.pack(outboxes[n])})
		}
	}
	if len(site.phones) == 0 {
		return nil, errors.New("no phone is awake when the server comes back")
	}
	return site, nil
}

// fullest is the phone with the most history; of equals, one that is not slow.
func (s *site) fullest() *phone {
	merit := func(p *phone) int {
		if s.SlowMbitS(s.ChannelOf(p.number), p.number) > 0 {
			return 2 * len(p.history())
		}
		return 2*len(p.history()) + 1
	}
	return slices.MaxFunc(s.phones, func(a, b *phone) int { return merit(a) - merit(b) })
}

func (p *phone) history() (events []int) {
	for _, page := range p.pages {
		events = append(events, page.events...)
	}
	return events
}

func (s *site) text(events []int) (text []byte) {
	for _, i := range events {
		text = append(append(text, s.events[i].text...), '\n')
	}
	return text
}
