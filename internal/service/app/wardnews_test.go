package app

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/event"
)

// A starvedPhone is bea's, on a link that loses her requests to sync, as if those waited behind a rebuild's pages.
type starvedPhone struct {
	*darkWard
	radio radio

	lock  sync.Mutex
	most  wire.Detail // her requests for more are lost too
	asked []wire.Detail
}

type starvedLink struct {
	transport.Link
	phone *starvedPhone
}

func (l starvedLink) Write(messages ...[]byte) error {
	l.phone.lock.Lock()
	defer l.phone.lock.Unlock()
	var passed [][]byte
	for _, data := range messages {
		switch m := must(wire.Decode(data)).(type) {
		case *wire.Report:
			m.Sync = false
			data = wire.Encode(m)
		case *wire.AskNews:
			if l.phone.asked = append(l.phone.asked, m.Detail); m.Detail > l.phone.most {
				continue
			}
		}
		passed = append(passed, data)
	}
	return l.Link.Write(passed...)
}

func (s *starvedPhone) open() {
	s.bea.Close()
	dial := func(ctx context.Context, url string) (transport.Link, error) {
		link, err := s.radio.dial(ctx, url)
		return starvedLink{link, s}, err
	}
	s.bea.App = must(Open(Config{Store: s.bea.records, Cache: s.bea.cache, Dial: dial, DialHub: s.hubs.dial, Origin: "https://site.test"}))
	s.t.Cleanup(s.bea.Close)
}

// allow lets bea have so much of her ward's news on a new link, and gives the details that she asked for.
func (s *starvedPhone) allow(most wire.Detail) []wire.Detail {
	s.radio.setReach(false)
	s.lock.Lock()
	s.most, s.asked = most, nil
	s.lock.Unlock()
	s.radio.setReach(true)
	s.work(40 * time.Second)
	s.lock.Lock()
	defer s.lock.Unlock()
	return slices.Compact(slices.Clone(s.asked))
}

const dosesInBacklog = 20

// writeBacklog has amal record some doses and as many notes of P-1, among many notes of another ward's patient.
func (w *darkWard) writeBacklog() (dose event.ID) {
	for n := range wire.FewPositions + 1 {
		write := event.Write{Entities: []event.Entity{patient("Q-1")}, Kind: "note", Body: fmt.Appendf(nil, `{"text":"%d"}`, n)}
		if n < 2*dosesInBacklog {
			write.Entities[0] = patient("P-1")
		}
		if n < dosesInBacklog {
			write.Kind, write.Body = "drug_dose", fmt.Appendf(nil, `{"drug":"cefazolin","dose":"%d mg"}`, n+1)
		}
		if id := must(w.amal.host.Write(write)); n == 0 {
			dose = id
		}
	}
	return dose
}

func (a offline) stampsOn(key string) (stamps int, behind bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.files().Filed(patient(key)).Held.Len(), a.files().Behind(patient(key))
}

func TestAnAppCatchesUpWithItsWardAloneAndWithCareFirst(t *testing.T) {
	const outline, care, everything = wire.OutlineOnly, wire.CareOnly, wire.Everything
	for name, story := range map[string]struct {
		closed, missesOne bool
		asks              []wire.Detail
	}{
		"it had every post": {asks: []wire.Detail{outline, everything}},
		"it missed one":     {missesOne: true, asks: []wire.Detail{outline, care}},
		"it was closed":     {closed: true, asks: []wire.Detail{care}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inWard(t, func(t *testing.T, w *darkWard) {
				chen := w.enrol("chen", "B")
				chen.write("Q-1", "register", `"body":{"ward":"B"}`)
				chen.use(time.Second, inPocket)
				w.work(time.Minute)
				s := &starvedPhone{darkWard: w, radio: radio{site: w.testSite}}
				for round := range 2 {
					before, _ := w.bea.stampsOn("P-1")
					s.radio.setReach(false)
					s.playOutage(story.closed, story.missesOne)
					w.forgetSent()

					if asked := s.allow(outline); !slices.Equal(asked, story.asks) {
						t.Fatalf("round %d: it asks for %v", round, asked)
					}
					if story.closed || story.missesOne {
						w.bea.wantOnBoard(0, 1)
						s.allow(care)
					}
					w.bea.wantOnBoard(1, 0)
					if _, behind := w.bea.stampsOn("P-1"); !behind || ask[Status](w.bea, "work", onScreen).Lacks == "" {
						t.Fatalf("round %d: it lacks the notes, and does not say so", round)
					}

					s.allow(everything)
					after, behind := w.bea.stampsOn("P-1")
					others, _ := w.bea.stampsOn("Q-1")
					if after-before != 2*dosesInBacklog || behind || others > 1 || w.bytesSent(&wire.Charts{}) > 0 {
						t.Fatalf("round %d: it gains %d entries, is behind: %v, has %d of another ward's, and was sent %d bytes of charts",
							round, after-before, behind, others, w.bytesSent(&wire.Charts{}))
					}
					w.bea.wantOnBoard(1, 0)
					w.work(2 * saveEvery)
				}
			})
		})
	}
}

// Bea's app has every dose as a post, and knows it. The new server dies before it has sent her their stamps.
func TestAnAppThatLacksOnlyStampsAndNotesDoubtsNoDoseInTheNextOutage(t *testing.T) {
	for _, missesOne := range []bool{false, true} {
		inWard(t, func(t *testing.T, w *darkWard) {
			chen := w.enrol("chen", "B")
			chen.write("Q-1", "register", `"body":{"ward":"B"}`)
			chen.use(time.Second, inPocket)
			w.work(time.Minute)
			s := &starvedPhone{darkWard: w, radio: radio{site: w.testSite}}
			s.radio.setReach(false)
			s.playOutage(false, missesOne)
			s.allow(wire.OutlineOnly)
			w.hubs.stingy.Store(true)
			w.stop()
			w.work(time.Minute)
			if _, behind := w.bea.stampsOn("P-1"); !behind {
				t.Fatal("it has the stamps")
			}
			if missesOne {
				w.bea.wantDue(drugs.DueUnknown)
			} else {
				w.bea.wantDue(drugs.DueYes)
				w.bea.wantOnBoard(1, 0)
			}
		})
	}
}

// playOutage plays an outage and a rebuild. Bea is out of the new server's reach, so that she keeps none of its copies.
func (s *starvedPhone) playOutage(closed, missesOne bool) {
	s.open()
	if s.loseServer(); closed {
		s.bea.Close()
	}
	dose := s.writeBacklog()
	if s.amal.use(time.Minute, onScreen); !closed {
		s.work(time.Minute)
	}
	s.hub.Close()
	s.replace()
	if s.amal.use(time.Minute, onScreen); closed {
		s.open()
	}
	if missesOne {
		s.bea.mu.Lock()
		s.bea.files().DropUnstamped(patient("P-1"), func(id event.ID) bool { return id == dose })
		s.bea.mu.Unlock()
	}
	s.hub = s.restartHub(s.hub)
	s.amal.use(time.Minute, onScreen)
}

// A sync that ends at the same time of day as the last is not noticed, as while a drill's calendar stands.
func TestNewsIsNotAheadOfSyncsThatHaveBroughtIt(t *testing.T) {
	inWard(t, func(t *testing.T, w *darkWard) {
		a := w.bea.App
		a.mu.Lock()
		defer a.mu.Unlock()
		read := a.files().Whole()
		last := read[len(read)-1]
		unread := event.Spans{{Term: last.Term, From: last.To + 1, To: last.To + 1}}
		for _, of := range []event.Spans{read, unread} {
			a.pace.heard = time.Time{}
			a.takeNews(&wire.News{Of: of, Detail: wire.Everything}, a.newestList())
			a.followNews(a.host.Status())
			if got := a.wardNews.aheadOfSyncs; !slices.Equal(got, of.Minus(read)) {
				t.Errorf("after news of %v, it awaits a sync for %v", of, got)
			}
		}
	})
}
