package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// earlierSite is as 0.3.0 left one: no shares, and each phone with whole pages in its duty that fill most of its room.
func earlierSite(t *testing.T, phones, pages, copies int) *site {
	s := newSite(t, server.Config{PageSize: sharesPage, NoCustody: true}, slices.Repeat([]phone.Config{{SyncPeriod: 1000 * time.Hour}}, phones)...)
	s.writePages(pages)
	s.pass(25 * time.Hour)
	for n, p := range s.phones {
		var duty event.Spans
		for i, it := range slices.Clone(p.RunStore().Items()) {
			if (n+i*copies)%phones < copies {
				duty = duty.Extend(it.Span)
			} else {
				p.RunStore().Remove(it)
			}
		}
		p.Receive(s.now, wire.Encode(&wire.Plan{Keep: duty}))
		p.SetBudget(p.RunStore().Bytes()*2 + int64(phones)*200)
	}
	s.cfg.NoCustody = false
	return s
}

// outlivesTwo goes by the phones' stores.
func (s *site) outlivesTwo(page event.Span) bool {
	plain := 0
	var symbols [len(share.Layers)][]int
	for _, p := range s.phones {
		if p.RunStore().Holdings().Whole.Covers(page) {
			plain++
		}
		for _, layer := range share.Layers {
			symbols[layer] = append(symbols[layer], p.Shares().Holdings().Count(event.Spans{page}, layer))
		}
	}
	return plain >= event.SafeCopies || !slices.ContainsFunc(symbols[:], func(counts []int) bool {
		slices.Sort(counts)
		sum := 0
		for _, count := range counts[:len(counts)-2] {
			sum += count
		}
		return sum < share.Enough
	})
}

func TestWholeCopiesGiveWayToSharesWithNoMomentOfRisk(t *testing.T) {
	const phones, pages = 32, 24
	for _, diesAfter := range []int{0, 700, 1400} { // messages
		t.Run(fmt.Sprint("the server dies after ", diesAfter), func(t *testing.T) {
			s := earlierSite(t, phones, pages, 8)
			want := s.server.Status()
			messages := 0
			s.passes = func(m wire.Message) bool {
				if _, reports := m.(*wire.Report); reports {
					for _, page := range want.Pages {
						if !s.outlivesTwo(page.First.Page()) {
							t.Fatalf("after %d messages, the page at %s is at risk", messages, page.First)
						}
					}
				}
				messages++
				return diesAfter == 0 || messages < diesAfter
			}
			s.restart()
			s.connect(s.phones...)
			s.run(time.Second)
			s.syncAll()
			if diesAfter > 0 {
				if messages < diesAfter {
					t.Fatalf("the upgrade took only %d messages", messages)
				}
				diesAfter = 0
				s.rebuildFrom(s.phones...)
			}
			for range 4 {
				s.syncAll()
			}
			s.expectNothingReadable()
			k := s.server.Exposure().PhonesNeeded
			if got := s.rebuildFrom(s.phones[:k]...); k > 13 || got.Fingerprint != want.Fingerprint {
				t.Fatalf("%d phones returned %d of %d events", k, got.Events, want.Events)
			}
		})
	}
}
