package server_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A gallery is a site with one picture of each of many patients, each in a page of its own. Only the first few are in care.
type gallery struct {
	*site
	pictures []event.Entity // the chart that each is on
	at       []event.Position
}

const (
	galleryPatients = 60
	galleryInCare   = 4
)

// newGallery puts every other picture on an entity of its own, as the app does.
func newGallery(t *testing.T, budget int64) *gallery {
	cfg := server.Config{PageSize: 4, Care: clinic.Care{}}
	g := &gallery{site: newSite(t, cfg, slices.Repeat([]phone.Config{{Budget: budget, SyncPeriod: 1000 * time.Hour}}, 10)...)}
	write := func(entity event.Entity, kind, body string) event.ID {
		return must(g.phones[0].Write(g.now, event.Write{Entities: []event.Entity{entity}, Kind: kind, Body: []byte(body)}))
	}
	for n := range galleryPatients {
		patient := event.Entity{Type: "patient", Key: fmt.Sprint("P-", n)}
		write(patient, "register", `{"ward":"0","admit":true}`)
		on := patient
		if n%2 == 0 {
			on = event.Entity{Type: "picture", Key: fmt.Sprint("key-", n)}
		}
		write(patient, "photo", fmt.Sprintf(`{"picture":"key-%d"}`, n))
		image := make([]byte, photoBytes)
		must(g.random.Read(image))
		id := write(on, "picture", fmt.Sprintf(`{"jpeg":%q}`, base64.StdEncoding.EncodeToString(image)))
		if n < galleryInCare {
			write(patient, "note", `{"text":"stays"}`)
		} else {
			write(patient, "discharge", `{"outcome":"home"}`)
		}
		g.run(time.Second)
		chart := must(g.server.Chart(on)()).Entries
		i := slices.IndexFunc(chart, func(e event.Entry) bool { return e.ID == id })
		g.pictures, g.at = append(g.pictures, on), append(g.at, chart[i].Position)
		if n%4 == 3 {
			g.syncAll()
		}
		if n == galleryInCare+1 {
			g.pass(400 * 24 * time.Hour) // so that pages are not expected to need much more room
		}
	}
	g.pass(72 * time.Hour)
	g.syncOften(3)
	return g
}

func TestARebuildFetchesAnOpenedPictureAndThoseOfPatientsInCareFirst(t *testing.T) {
	const opened = galleryInCare + 2 // it would otherwise be among the last
	g := newGallery(t, 20_000_000)
	g.replace()
	var asked []int // the patients, by when their pictures were first asked for
	g.passes = func(m wire.Message) bool {
		ask, ok := m.(*wire.AskSymbols)
		if !ok || ask.Layer != share.Large {
			return true
		}
		g.now.Mono += 100 * time.Millisecond // the air takes time
		g.phones[1].Ask(&wire.AskChart{Entity: g.pictures[opened]})
		if n := slices.IndexFunc(g.at, ask.Pages[0].Spans.Has); !slices.Contains(asked, n) {
			asked = append(asked, n)
		}
		return true
	}
	g.connect(g.phones...)
	g.run(30 * time.Second)
	if got := g.server.Status().Pictures; got.Held != galleryPatients || got.Coming {
		t.Fatalf("the pictures are %+v", got)
	}
	for _, n := range []int{opened, 0, 1, 2, 3} {
		if !slices.Contains(asked[:galleryPatients/3], n) {
			t.Errorf("picture %d was not among the first: %v", n, asked)
		}
	}
}

func TestPicturesThatAreStillToComeDoNotHaveEveryPhoneSendItsSnapshot(t *testing.T) {
	g := newGallery(t, 20_000_000)
	g.replace()
	snapshots := 0
	g.passes = func(m wire.Message) bool {
		if ask, ok := m.(*wire.AskDirectory); ok && len(ask.Wanted.Snapshot) > 0 {
			if missing := g.server.Status(); missing.Missing == 0 {
				snapshots++
			}
		}
		ask, ok := m.(*wire.AskSymbols)
		return !ok || ask.Layer != share.Large
	}
	g.connect(g.phones...)
	g.run(30 * time.Second)
	if status := g.server.Status(); status.Missing > 0 || status.Pictures.Held == galleryPatients {
		t.Fatalf("%d records are missing, and the pictures are %+v", status.Missing, status.Pictures)
	}
	if snapshots > 0 {
		t.Errorf("with no record missing, it asked for %d snapshots", snapshots)
	}
}

func TestAsRoomRunsOutPatientsInCareKeepTheLongestShares(t *testing.T) {
	g := newGallery(t, 1_250_000)
	length := func(n int) int {
		return g.phones[1].Shares().Holdings().Count(event.Spans{g.at[n].Span()}, share.Large)
	}
	for n := range galleryInCare {
		if length(n) != share.Half {
			t.Errorf("the picture of patient %d, who is in care, has a share of %d symbols", n, length(n))
		}
	}
	if length(galleryInCare) >= share.Half {
		t.Errorf("no share has been cut")
	}
	if got := g.rebuildFrom(g.phones[2:]...); got.Pictures.Held != galleryPatients {
		t.Errorf("without two phones, the pictures are %+v", got.Pictures)
	}
}

func TestAChartsRecordsDoNotWaitForThePicturesOnIt(t *testing.T) {
	s := newSite(t, server.Config{Care: clinic.Care{}}, make([]phone.Config, 3)...)
	body := fmt.Appendf(nil, `{"text":"chest","image":"%0100000d","side":"left"}`, 0)
	own := event.Entity{Type: event.PictureType, Key: "key"}
	for _, on := range []event.Entity{photographedPatient, own} {
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{on}, Kind: "xray", Body: body}))
	}
	s.run(2 * time.Second)
	for on, want := range map[event.Entity]string{photographedPatient: `{"text":"chest","side":"left"}`, own: string(body)} {
		var chart *wire.Chart
		s.passes = func(m wire.Message) bool {
			if answer, ok := m.(*wire.Chart); ok {
				chart = answer
			}
			return true
		}
		s.phones[1].Ask(&wire.AskChart{Entity: on, Recent: 10})
		s.run(time.Second) // its zeros pack into one message
		entries := must(chart.Entries())
		if len(entries) != 1 || string(entries[0].Body) != want || chart.Tally.Held.Len() != 1 || chart.MayLack {
			t.Fatalf("the chart of %v has %d entries, and the tally %v", on, len(entries), chart.Tally)
		}
		if whole := entries[0].CheckBlob() == nil; whole != (on == own) {
			t.Errorf("on %v, it passes for the picture: %v", on, whole)
		}
	}
}
