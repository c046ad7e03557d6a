package app

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/service/english"
)

// A shortLink has each Watch edited or dropped on its way to the hub. The hub then sends as little as one that is short of air.
type shortLink struct {
	transport.Link
	passes func(*wire.Watch) bool
}

func (l shortLink) Write(messages ...[]byte) error {
	var passed [][]byte
	for _, data := range messages {
		if w, isWatch := must(wire.Decode(data)).(*wire.Watch); !isWatch {
			passed = append(passed, data)
		} else if l.passes(w) {
			passed = append(passed, wire.Encode(w))
		}
	}
	return l.Link.Write(passed...)
}

// shortenBeasLink opens her app again, with a shortLink to the hub.
func (w *darkWard) shortenBeasLink(passes func(*wire.Watch) bool) {
	w.bea.Close()
	dialHub := func(ctx context.Context, url string) (transport.Link, error) {
		link, err := w.hubs.dial(ctx, url)
		return shortLink{link, passes}, err
	}
	w.bea.App = must(Open(Config{Store: w.bea.records, Cache: w.bea.cache, Dial: w.dial, DialHub: dialHub, Origin: "https://site.test"}))
	w.t.Cleanup(w.bea.Close)
	w.work(30 * time.Second)
}

func TestAChartSaysWhenItsHubHasYetToSendItsNotes(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		w.shortenBeasLink(func(m *wire.Watch) bool {
			m.Add = slices.DeleteFunc(m.Add, func(d wire.Digest) bool { return d.Topic.Class() == post.Routine })
			return true
		})
		w.loseServer()
		for _, a := range []offline{w.amal, w.bea} {
			a.chartOf("P-1")
		}
		w.work(3 * time.Second)
		const fetching = "still fetching"
		if got := english.Of(w.bea.chartOf("P-1").Lacks); !strings.Contains(got, fetching) {
			t.Errorf("with its notes held back, the chart says %q", got)
		}
		if got := english.Of(w.amal.chartOf("P-1").Lacks); strings.Contains(got, fetching) {
			t.Errorf("with its notes, the chart says %q", got)
		}
	})
}

func TestNoWristbandOrBedIsTakenToBeFreeWhileTheHubIsLate(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		var late atomic.Bool
		w.do(func(srv *server.Server) { must(0, srv.Set(roster.SettingBeds, "A: 1-2\nB: 1-2\n")) })
		w.shortenBeasLink(func(*wire.Watch) bool { return !late.Load() })
		w.loseServer()
		for _, isLate := range []bool{false, true} {
			late.Store(isLate)
			if got := ask[WristbandCheck](w.bea, "checkWristband", `"NEW-1"`); len(got.Doubts) > 0 != isLate {
				t.Errorf("the hub is late: %v; a new wristband draws %q", isLate, english.Each(got.Doubts))
			}
			if got := w.bea.warningsOfMove("2"); strings.Contains(got, "could not check which beds") != isLate {
				t.Errorf("the hub is late: %v; a move draws %q", isLate, got)
			}
		}
	})
}

func TestNoOrderOrBagPassesWhileTheHubIsLate(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		var late atomic.Bool
		w.shortenBeasLink(func(*wire.Watch) bool { return !late.Load() })
		w.stockAUnit()
		w.loseServer()
		for _, isLate := range []bool{false, true} {
			late.Store(isLate)
			if got := w.bea.draws("P-1", "drug_order", `{"drug":"cefazolin","dose":"1 g","route":"IV"}`); strings.Contains(got, "may lack") != isLate {
				t.Errorf("the hub is late: %v; an order draws %q", isLate, got)
			}
			for _, use := range []string{
				fmt.Sprintf(`"write":{"type":"blood_unit","key":%q,"kind":"blood_handover","body":{"to":"theatre"}}`, usedUnit),
				`"write":{"type":"blood_unit","key":"unread","kind":"blood_receive","body":{}},"label":{"number":"BAG-777"}`,
			} {
				got := english.Each(w.bea.warnings(fmt.Sprintf(`{%s,"now":%d}`, use, w.bea.siteNow())))
				if strings.Contains(strings.Join(got, " "), "may lack records of this unit") != isLate {
					t.Errorf("the hub is late: %v; %s draws %q", isLate, use, got)
				}
			}
		}
	})
}
