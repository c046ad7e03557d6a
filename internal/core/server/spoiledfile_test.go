package server_test

import (
	"errors"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
)

// receiveSpoiled takes a phone's shares as from its file, once spoil has had each.
func (s *site) receiveSpoiled(p *phone.Phone, spoil func(share.Share)) {
	s.t.Helper()
	for _, it := range p.Shares().Items() {
		sh := must(p.Shares().Read(it))
		spoil(sh)
		if _, err := s.server.ReceiveShare(roster.IDOf(p.Key()), sh); !errors.Is(err, server.ErrUnproved) {
			s.t.Errorf("a share that fails its proof gives: %v", err)
		}
	}
	s.run(5 * time.Second)
}

// withOneShare is a blank server that has had one phone's shares, and how many events those are of.
func withOneShare(t *testing.T) (*site, int) {
	s := sharingSite(t, 6, 0)
	s.writePages(2)
	s.settle()
	events := s.server.Status().Events
	s.rebuildFrom(s.phones[0])
	s.unplug(s.phones[0])
	return s, events
}

func TestAShareWithAWrongByteInAFileStillDecodes(t *testing.T) {
	s, events := withOneShare(t)
	s.receiveSpoiled(s.phones[1], func(sh share.Share) { sh.Symbol(20)[0] ^= 1 })
	if got := s.server.Status().Events; got != events {
		t.Errorf("%d of %d are back", got, events)
	}
}

func TestAForgedShareInAFileCostsNoOtherShare(t *testing.T) {
	s, events := withOneShare(t)
	s.receiveSpoiled(s.phones[1], func(sh share.Share) { clear(sh.Symbols) })
	s.connect(s.phones[2])
	s.run(5 * time.Second)
	if got := s.server.Status().Events; got != events {
		t.Errorf("%d of %d are back", got, events)
	}
}
