package server_test

import (
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/run"
	"lifeboat/internal/format/share"
	"lifeboat/internal/model/event"
)

// sharesOfAnotherSeal is what a phone would have been given of the site's one page, had a later term sealed that.
func (s *site) sharesOfAnotherSeal(p *phone.Phone) (shares []share.Share) {
	entries := make([]event.Entry, sharesPage)
	check(s.t, s.server.Snapshot().History(func(e *event.Entry) error {
		entries[e.Position.Seq-1] = *e
		return nil
	}))
	signer := run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}
	page := signer.SealAll(entries, run.Page, 0)[0]
	for _, layer := range share.Layers {
		shares = append(shares, share.NewCoder(page, layer).Share(roster.IDOf(p.Key()), share.Half, signer))
	}
	return shares
}

func TestAnOldFileDoesNotHideWhatItsPhoneHoldsNow(t *testing.T) {
	for name, restart := range map[string]bool{"in one start": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			s := sharingSite(t, 6, 0)
			s.writePages(1)
			s.closePage()
			s.settle()
			sender := s.phones[0]
			old := s.sharesOfAnotherSeal(sender)
			s.replace()
			must(s.server.ReceiveRoster(sender.Key(), sender.Roster().Beyond(nil)))
			for _, sh := range old {
				must(s.server.ReceiveShare(roster.IDOf(sender.Key()), sh))
			}
			s.server.ParkSymbols()
			s.run(time.Second)
			if restart {
				s.restart()
			}
			s.connect(s.phones[:2]...)
			s.run(5 * time.Second)
			if got := s.server.Status().Events; got != sharesPage {
				t.Fatalf("%d events are back", got)
			}
		})
	}
}

func TestAPhoneThatHasOnlyWhatItsFileHadIsAskedOnce(t *testing.T) {
	s := sharingSite(t, 6, 0)
	s.writePages(1)
	s.settle()
	s.replace()
	s.receiveShares(s.phones[0])
	s.connect(s.phones[0])
	s.run(5 * time.Second)
	asked := s.fetched
	s.unplug(s.phones[0])
	s.connect(s.phones[0])
	s.run(5 * time.Second)
	if got := s.server.Status().WaitingForPhones; got != 1 || s.fetched != asked {
		t.Fatalf("it waits for %d phones, and has fetched %d bytes more", got, s.fetched-asked)
	}
}
