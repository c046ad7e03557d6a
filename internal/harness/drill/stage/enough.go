package stage

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
)

// syncMarginS allows for times that are given in whole seconds, and for writes that were made while the calendars stood.
const syncMarginS = 2

// A lastWord is the promise that a server made just before it died, and the phones as it left them.
type lastWord struct {
	server.Promise
	held   event.Spans // by the server
	phones []judge.Counted
	synced []float64 // by place in phones: the time up to which everything is promised of it
}

// askPromise gives no promise for a server that cannot answer, or whose calendar is wrong, since syncs are dated by that.
func (s *Stage) askPromise(of *Server) (word lastWord) {
	ctx, cancel := context.WithTimeout(s.ctx, 5*time.Second)
	defer cancel()
	if exposure, err := of.Exposure(ctx); err == nil && of.skew == 0 {
		word.Promise = exposure.Promise
		word.held = of.Last().Held
	}
	return word
}

// readCounted notes what the counted phones hold. It leaves out those that have been harmed, or can reach another
// server, since the one that promised may not have known.
func (s *Stage) readCounted(word *lastWord) {
	if word.PhonesNeeded == 0 {
		return
	}
	counted := slices.DeleteFunc(slices.Clone(s.Phones), func(p *Phone) bool {
		return !slices.Contains(word.CountedPhones, scenario.PhoneName(p.N)) || p.state().harmed || slices.ContainsFunc(s.Live(), p.Met)
	})
	held := make([]pool.Holding, len(s.Phones))
	_ = each(counted, func(p *Phone) error { // it cannot fail
		held[p.N] = p.Holding(word.held)
		return nil
	})
	for _, p := range counted {
		status, _ := p.Status()
		asOf := status.AsOf
		if !word.PromisedUntil.IsZero() {
			asOf = min(asOf, word.PromisedUntil.UnixMilli())
		}
		if slices.Contains(word.NeverFreshest, scenario.PhoneName(p.N)) {
			asOf = 0
		}
		word.phones = append(word.phones, judge.Counted{Phone: p.N, Holding: held[p.N]})
		word.synced = append(word.synced, float64(asOf-s.Site.Epoch.Wall(0))/1000-syncMarginS)
	}
}

// Promise is what the server said, just before it died, of how many phones are enough.
func (server *Server) Promise() server.Promise { return server.word.Promise }

// TryPromise holds a dead server's promise against sets of phones, and returns how many it drew.
func (s *Stage) TryPromise(of *Server) (draws int) {
	word := of.word
	if len(word.phones) == 0 {
		return 0
	}
	stamped := s.Site.Book.StampedBefore(word.synced)
	for i := range word.phones {
		word.phones[i].Owed = stamped[word.synced[i]].Intersect(word.held).Minus(s.Site.Book.Large()) // the promise leaves them apart
	}
	promise := judge.Promise{Needed: word.PhonesNeeded, NeededForEssentials: word.PhonesNeededForEssentials, Phones: word.phones}
	broken, draws := promise.Try(rand.New(rand.NewPCG(s.Scenario.Seed, judge.Draws)))
	if len(broken) > 0 {
		s.lie("server %s: %s (%d such sets in %d draws)", of.Name, broken[0], len(broken), draws)
	}
	return draws
}

// drawNeeded draws as many of the counted phones as the last server to die said that it needs.
func (s *Stage) drawNeeded(draw uint32) ([]*Phone, error) {
	word := s.lastToDie
	if word == nil || word.PhonesNeeded == 0 || word.PhonesNeeded > len(word.phones) {
		return nil, errors.New("but_needed: no server has died with a promise that so many phones are enough")
	}
	var drawn []*Phone
	var numbers []int
	for _, i := range rand.New(rand.NewPCG(s.Scenario.Seed, uint64(draw)<<32+uint64(word.PhonesNeeded))).Perm(len(word.phones))[:word.PhonesNeeded] {
		drawn = append(drawn, s.Phones[word.phones[i].Phone])
		numbers = append(numbers, word.phones[i].Phone)
	}
	s.Say("sparing phones %v, of %d that were counted", numbers, len(word.phones))
	return drawn, nil
}
