package app

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/service/english"
)

// enrolAtHub gives an app that can dial only one hub.
func (s *testSite) enrolAtHub(name, ward string, nth uint16) offline {
	a := s.enrol(name, ward)
	a.Close()
	dialHub := func(ctx context.Context, url string) (transport.Link, error) {
		if address, _, err := direct.ParseURL(url); err != nil || address.Port() != firstHubPort+nth {
			return nil, errors.New("out of reach")
		}
		return s.hubs.dial(ctx, url)
	}
	a.App = must(Open(Config{Store: a.records, Cache: a.cache, Dial: s.dial, DialHub: dialHub, Origin: "https://site.test"}))
	s.t.Cleanup(a.Close)
	return a
}

func TestNoOrderOrBagPassesWhileAnotherHubsPhonesAreCutOff(t *testing.T) {
	for name, c := range map[string]struct {
		occasion string // of the far phones' last moments
		warns    bool
	}{"they are in use": {onScreen, true}, "they had been put away": {inPocket, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				w := &darkWard{testSite: newTestSite(t, 1024)}
				w.hub = w.startHub("desk", "office")
				farHub := w.startHub("tent", "office")
				w.amal, w.bea = w.enrolAtHub("amal", "A", 0), w.enrolAtHub("bea", "A", 0)
				far := []offline{w.enrolAtHub("chen", "B", 1), w.enrolAtHub("dara", "B", 1)}
				workAll := func() { useAll(time.Minute, append(far, w.amal, w.bea)...) }
				w.amal.write("P-1", "register", `"body":{"ward":"A"}`)
				w.stockAUnit()
				workAll()
				want := func(when string, warns bool) {
					t.Helper()
					handOver := fmt.Sprintf(`{"write":{"type":"blood_unit","key":%q,"kind":"blood_handover","body":{"to":"theatre"}},"now":%d}`, usedUnit, w.bea.siteNow())
					for what, said := range map[string]string{
						"an order":  w.bea.draws("P-1", "drug_order", `{"drug":"cefazolin","dose":"1 g","route":"IV"}`),
						"a bag":     strings.Join(english.Each(w.bea.warnings(handOver)), " "),
						"the board": english.Of(ask[Status](w.bea, "status", "null").Lacks),
					} {
						if (strings.Contains(said, "may hold more") || strings.Contains(said, "may lack")) != warns {
							t.Errorf("%s, %s says %q", when, what, said)
						}
					}
				}
				w.stop()
				workAll()
				want("with the hubs in touch", false)

				for _, a := range far {
					a.use(5*time.Second, c.occasion)
				}
				farHub.Close()
				w.work(10 * time.Second)
				want("with the far hub gone", c.warns)
				w.restartHub(farHub)
				workAll()
				workAll()
				want("once it is back", false)
			})
		})
	}
}

func TestHubsThatLosePowerTogetherLeaveNobodyApart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := &darkWard{testSite: newTestSite(t, 1024)}
		w.hub = w.startHub("desk", "office")
		others := []*phonehost.Host{w.startHub("tent", "office"), w.startHub("store", "office"), w.startHub("gate", "office")}
		w.amal, w.bea = w.enrolAtHub("amal", "A", 0), w.enrolAtHub("bea", "A", 0)
		w.amal.write("P-1", "register", `"body":{"ward":"A"}`)
		w.work(time.Minute)
		w.stop()
		w.work(time.Minute)
		for _, hub := range others {
			hub.Close()
		}
		w.work(5 * time.Minute)
		if said := w.bea.draws("P-1", "drug_order", `{"drug":"cefazolin","dose":"1 g","route":"IV"}`); strings.Contains(said, "may hold more") {
			t.Errorf("with every nurse's phone in touch, an order draws %q", said)
		}
	})
}
