package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/codec"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
)

func TestARevokedServerCannotSealOtherContentForValidPositions(t *testing.T) {
	for name, c := range map[string]struct {
		parts run.Parts
		cuts  []int // where each forged run ends
	}{
		"one run":          {run.Whole, []int{3}},
		"a page":           {run.Page, []int{3}},
		"two runs":         {run.Whole, []int{1, 3}},
		"part of the page": {run.Whole, []int{2}},
		"a page of a part": {run.Page, []int{2}},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
			s.writeOn(s.phones, 3)
			s.syncAll()
			want := s.history()
			thief, forged := s.forge()
			s.replaceAndRevoke(s.phones)
			s.syncAll()

			carrier := s.phones[0].RunStore()
			for _, it := range slices.Clone(carrier.Items()) {
				carrier.Remove(it)
			}
			from := 0
			for _, to := range c.cuts {
				_, _, err := carrier.Add(thief.Seal(forged[from:to], c.parts, codec.Quick))
				check(t, err)
				from = to
			}
			s.replaceFor(s.phones[0])
			s.run(5 * time.Second)
			if history := strings.Join(s.history(), ""); from == len(forged) && strings.Contains(history, "999") {
				t.Errorf("with the carrier alone, the history is %s", history)
			}
			for range 2 { // a server that finds a forgery ends its connections
				for _, p := range s.phones {
					s.unplug(p)
				}
				s.connect(s.phones...)
				s.run(5 * time.Second)
			}
			s.syncAll()
			if got := s.history(); !slices.Equal(got, want) {
				t.Errorf("the history is %q", got)
			}
			s.expect(server.Whole, len(want))
			s.expectReview(0)

			s.replaceFor(s.phones[0]) // which has been given the true page
			s.run(5 * time.Second)
			if got := s.history(); !slices.Equal(got, want) {
				t.Errorf("the carrier gives %q", got)
			}
		})
	}
}

func TestVouchingTakesNothingFromASiteWithNoForgery(t *testing.T) {
	s := newSite(t, server.Config{PageSize: shortPage}, make([]phone.Config, 8)...)
	s.writePages(3)
	s.writeLarge(s.phones[0], 100_000)
	s.syncAll()
	want := s.history()
	s.replaceAndRevoke(s.phones[2:])
	s.run(3 * time.Second)
	if open := s.server.Roster().Unvouched(); len(open) > 0 {
		t.Fatalf("nobody has vouched for %v", open)
	}
	s.replaceFor(s.phones[:3]...)
	s.run(5 * time.Second)
	s.connect(s.phones[3:]...)
	s.run(5 * time.Second)
	if got := s.history(); !slices.Equal(got, want) || len(s.phones[0].RunStore().Withheld()) > 0 {
		t.Errorf("%d of %d events are back, and a phone withholds %v", len(got), len(want), s.phones[0].RunStore().Withheld())
	}
	s.expectReview(0)
}

func TestAForgeryIsFoundAgainIfTheRecordOfItIsVoid(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	carrier, others := s.phones[0], s.phones[1:]
	s.writeOn(s.phones, 3)
	s.syncAll()
	want := s.history()
	thief, forged := s.forge()
	s.replaceAndRevoke(s.phones)
	s.syncAll()
	carryOnly(t, carrier, thief.Seal(forged, run.Whole, codec.Quick))
	s.replaceFor(carrier)
	s.run(5 * time.Second)
	page := forged[0].Position.Page()
	if !s.server.Roster().Forged(page) {
		t.Fatal("the forgery was not found")
	}
	findings := s.server.Roster().Beyond(nil)

	s.replaceAndRevoke(others) // none of which has heard from the finder
	check(t, s.server.Roster().Merge(findings))
	check(t, carrier.Roster().Merge(s.server.Roster().Beyond(nil)))
	if carrier.Roster().Forged(page) {
		t.Fatal("a revoked server's word excludes seals")
	}
	carryOnly(t, carrier, thief.Seal(forged, run.Whole, codec.Quick))
	s.replaceFor(carrier)
	s.run(5 * time.Second)
	s.connect(others...)
	s.run(5 * time.Second)
	if got := s.history(); !slices.Equal(got, want) {
		t.Errorf("the history is %q", got)
	}
}

func TestAPageIsVouchedForAgainIfItsVouchingIsVoid(t *testing.T) {
	s := newSite(t, server.Config{}, make([]phone.Config, 6)...)
	s.writeOn(s.phones, 3)
	s.syncAll()
	revokeWith := func(phones []*phone.Phone) {
		old := s.server.Key()
		s.replaceFor(phones...)
		s.run(5 * time.Second)
		s.pass(time.Hour)
		check(t, s.server.RevokeServer(s.root, old))
		s.syncAll()
	}
	revokeWith(s.phones[:3])
	voucher := s.server.Roster().Highest()
	if len(s.server.Roster().Vouchings()) == 0 {
		t.Fatal("nothing was vouched for")
	}
	revokeWith(s.phones[3:])
	s.connect(s.phones[:3]...)
	s.run(10 * time.Second)
	if known := s.server.Roster(); len(known.Vector().OfTerm(voucher)) == 0 || len(known.Unvouched()) > 0 || len(known.Vouchings()) != 1 {
		t.Errorf("nobody has vouched for %v, and there are %d vouchings", known.Unvouched(), len(known.Vouchings()))
	}
}

// forge gives the server's key, and its history with another first body.
func (s *site) forge() (thief run.Signer, forged []event.Entry) {
	check(s.t, s.server.Snapshot().History(func(e *event.Entry) error {
		forged = append(forged, *e)
		return nil
	}))
	forged[0].Body = []byte(`{"systolic":999}`)
	return run.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}, forged
}

// carryOnly puts some runs on a phone, in place of those that it has.
func carryOnly(t *testing.T, carrier *phone.Phone, runs ...run.Run) {
	store := carrier.RunStore()
	for _, it := range slices.Concat(store.Items(), store.Withheld()) {
		store.Remove(it)
	}
	for _, r := range runs {
		_, _, err := store.Add(r)
		check(t, err)
	}
}

func TestARescueFindsARevokedServersForgery(t *testing.T) {
	for name, phones := range map[string]int{"the carrier alone": 1, "every phone": 4} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, server.Config{}, make([]phone.Config, 4)...)
			s.writeOn(s.phones, 3)
			s.syncAll()
			thief, forged := s.forge()
			s.replaceAndRevoke(s.phones)
			s.syncAll()
			carryOnly(t, s.phones[0], thief.Seal(forged, run.Page, codec.Quick))
			var pool rescue.Pool
			for _, p := range s.phones[:phones] {
				check(t, pool.Add(bundle.Of(p)))
			}
			rescued := must(pool.Merge())
			var file strings.Builder
			check(t, rescued.WriteLines(&file))
			for line, err := range rescue.Lines(strings.NewReader(file.String())) {
				if check(t, err); strings.Contains(string(line.Body), "999") && !line.ForReview {
					t.Errorf("the forgery is in the history: %s", line.Body)
				}
			}
			if whole := phones > 1; rescued.HasGaps() == whole || whole && rescued.Events != len(forged) {
				t.Errorf("the rescue says %+v", rescued.Report)
			}
		})
	}
}
