package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/harness/knownbug"
	"lifeboat/internal/model/event"
)

const sparsePage = 64

// withManyGleanings has written off a page of which the snapshot had every second entry.
func withManyGleanings(t *testing.T) (*site, event.Span) {
	s := newSite(t, server.Config{PageSize: sparsePage, Care: clinic.Care{}, NoCustody: true}, make([]phone.Config, 3)...)
	page := event.Span{Term: s.server.Term(), From: sparsePage + 1, To: 2 * sparsePage}
	for n := range longPages * sparsePage {
		w := event.Write{Entities: []event.Entity{longStay}, Kind: "note", Body: fmt.Appendf(nil, `{"text":"%d"}`, n)}
		if n/sparsePage == 1 && n%2 == 0 {
			w.Kind = "allergy"
		}
		must(s.phones[0].Write(s.now, w))
		if (n+1)%sparsePage == 0 {
			s.run(100 * time.Millisecond)
			s.now.Wall += time.Hour.Milliseconds()
		}
	}
	s.syncAll()
	s.replace()
	for _, p := range s.phones {
		for _, it := range slices.Clone(p.RunStore().InPage(page)) {
			p.RunStore().Remove(it)
		}
	}
	s.connect(s.phones...)
	s.run(10 * time.Second)
	s.pass(time.Hour)
	check(t, s.server.WriteOffGap(event.Spans{page}, true))
	s.syncAll()
	s.syncAll()
	if n := allergies(must(s.server.EarlyChart(longStay, nil)())); n != sparsePage/2 {
		t.Fatalf("the chart has %d allergies", n)
	}
	return s, page
}

func TestManyGleaningsDoNotBecomeManyRunsOnPhones(t *testing.T) {
	s, page := withManyGleanings(t)
	for _, p := range s.phones {
		if runs := len(p.RunStore().InPage(page)); runs > 1 {
			t.Errorf("%s has %d runs of the page", p.Status().Self.Name, runs)
		}
	}
	archived := s.archive()
	if n := archived.Within(page).Len(); n != sparsePage/2 {
		t.Errorf("%d of them are archived", n)
	}
	s.closeMission(archived)
	s.expectErased(s.phones...)
}

func TestManyGleaningsGetTheirCopies(t *testing.T) {
	s, page := withManyGleanings(t)
	short := s.server.Unsafe(s.archive().Within(page))
	knownbug.Expect(t, "N97", len(short) == 0, "%d are short of copies", short.Len())
}
