package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/share"
)

// spoilLastSymbols alters the end of each of a phone's shares, and returns them as they were.
func spoilLastSymbols(p *phone.Phone) (good []share.Share) {
	for _, it := range slices.Clone(p.Shares().Items()) {
		good = append(good, must(p.Shares().Read(it)))
		bad := must(p.Shares().Read(it))
		bad.Symbol(bad.Count() - 1)[0]++
		p.Shares().Put(bad)
	}
	return good
}

func TestAPhoneFindsItsOwnSpoiledSharesAndIsSentThemAgain(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(2)
	s.pass(25 * time.Hour)
	p := s.phones[0]
	good := spoilLastSymbols(p)
	for range len(good) + 2 {
		s.syncAll()
	}
	for i, it := range p.Shares().Items() {
		if !slices.Equal(must(p.Shares().Read(it)).Symbols, good[i].Symbols) {
			t.Errorf("%+v was not mended", it.Block)
		}
	}
	if damage := p.Status().Damage; len(damage) != len(good) {
		t.Errorf("of %d spoiled shares, the phone tells of %q", len(good), damage)
	}
}

func TestARebuildUsesTheRightSymbolsOfSharesThatFailTheirProofs(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(2)
	s.pass(25 * time.Hour)
	s.expectNothingReadable()
	for _, p := range s.phones[:3] {
		spoilLastSymbols(p)
	}
	if status := s.rebuildFrom(s.phones[:3]...); status.Events != 2*sharesPage || status.State == server.Gaps {
		t.Errorf("%s, with %d events", status.State, status.Events)
	}
}
