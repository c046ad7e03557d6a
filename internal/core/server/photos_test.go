package server_test

import (
	"encoding/base64"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

const photoBytes = 30_000 // 40,000 in base 64

var photographedPatient = event.Entity{Type: "patient", Key: "P-1"}

// photograph has the connected phones take some photos between them, in turn.
func (s *site) photograph(n int) {
	here := slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return !p.Status().Online })
	for range n {
		image := make([]byte, photoBytes)
		must(s.random.Read(image))
		body := fmt.Appendf(nil, `{"image":%q}`, base64.StdEncoding.EncodeToString(image))
		author := here[s.server.Status().Events%len(here)]
		must(author.Write(s.now, event.Write{Entities: []event.Entity{photographedPatient}, Kind: "photo", Body: body}))
		s.run(600 * time.Millisecond)
	}
}

// writeWithPhotos closes about so many pages, each with some photos in it.
func (s *site) writeWithPhotos(pages, photos int) {
	for range pages {
		s.photograph(photos)
		s.writePages(1)
	}
}

// waiting counts the writes that are not safe, by kind.
func (s *site) waiting() map[string]int {
	kinds := map[string]int{}
	for _, p := range s.phones {
		for _, w := range p.Outbox() {
			kinds[w.Event.Kind]++
		}
	}
	return kinds
}

func TestPhotosAreCodedApartAndComeLast(t *testing.T) {
	const pages, photos = 8, 4 // which makes one page more
	s := sharingSite(t, 40, 3_000_000)
	s.writeWithPhotos(pages, photos)
	s.pass(25 * time.Hour)
	s.expectAllSafe()
	s.expectNothingReadable()
	want, x := s.server.Status(), s.server.Exposure()
	if x.PhonesNeeded != 5 || x.TwoPhones != 0 || !x.PromisedUntil.IsZero() || x.Large.Kept < pages*photos*photoBytes {
		t.Fatalf("got %+v", x)
	}

	got := s.rebuildFrom(s.phones[10:15]...)
	if got.Events != pages*sharesPage || got.Missing != 0 || got.Pictures.Missing != pages*photos || got.WaitingForPhones != 3 {
		t.Fatalf("five phones gave %+v", got)
	}
	missing := must(s.server.Snapshot().Missing())
	if len(missing.Unnamed) > 0 || len(missing.Entities) != 1 || missing.Entities[0].Entity != photographedPatient ||
		slices.ContainsFunc(missing.Entities[0].Entries, func(h server.Hole) bool { return h.Kind != "photo" }) {
		t.Fatalf("missing: %+v", missing)
	}

	s.connect(s.phones[15:18]...)
	s.run(4 * time.Second)
	if got := s.server.Status(); got.Fingerprint != want.Fingerprint || got.WaitingForPhones != 0 {
		t.Fatalf("a fifth of the phones gave %+v", got)
	}
}

func TestAChartThatLacksOnlyAPhotoIsServed(t *testing.T) {
	for _, kind := range []string{"photo", record.KindDose} {
		cfg := server.Config{PageSize: sharesPage, Care: clinic.Care{}, SyncPeriod: time.Second}
		s := newSite(t, cfg, slices.Repeat([]phone.Config{{SyncPeriod: 1000 * time.Hour}}, 12)...)
		body := fmt.Appendf(nil, `{"image":"%040000d"}`, 0)
		large := event.Write{Entities: []event.Entity{photographedPatient}, Kind: kind, Body: body}
		must(s.phones[0].Write(s.now, large)) // in a page
		s.writePages(1)
		must(s.phones[0].Write(s.now, large)) // in the tail
		s.run(time.Second)
		s.syncAll()
		s.rebuildFrom(slices.DeleteFunc(slices.Clone(s.phones), func(p *phone.Phone) bool { return len(p.RunStore().Large()) > 0 })[:2]...)
		chart := must(s.server.EarlyChart(photographedPatient, nil)())
		served := chart.Early != nil || !chart.Standing.Unsettled()
		if chart.Standing.Missing != 2 || chart.MayLack || served != (kind == "photo") {
			t.Errorf("lacking a %s: %+v, and early is %+v", kind, chart.Standing, chart.Early)
		}
	}
}

// crowdedSite has taken more photos than its phones have room for.
func crowdedSite(t *testing.T) *site {
	s := sharingSite(t, 12, 600_000)
	s.writeWithPhotos(9, 8)
	return s
}

func TestDosesBecomeSafeWhenPhotosHaveNoRoom(t *testing.T) {
	s := crowdedSite(t)
	s.writePages(8)
	x, waiting := s.server.Exposure(), s.waiting()
	if len(waiting) != 1 || waiting["photo"] == 0 || x.Large.Waiting != waiting["photo"] || s.server.Thin().Entries > 0 {
		t.Fatalf("waiting: %v; %+v", waiting, x)
	}
	if x.PhonesNeeded == 0 || x.PhonesNeeded > 3 || !slices.ContainsFunc(x.Warnings, func(w string) bool { return strings.Contains(w, "NOT saved") }) {
		t.Fatalf("got %+v", x)
	}

	for range event.SafeCopies {
		s.enrol(phone.Config{Budget: x.Large.Add / event.SafeCopies, SyncPeriod: 1000 * time.Hour})
	}
	s.run(5 * time.Second)
	s.syncAll()
	s.expectAllSafe()
	if x := s.server.Exposure(); x.Large.Waiting > 0 || len(x.Warnings) > 0 {
		t.Fatalf("with the tablets: %+v", x)
	}
}

func TestSafePhotosOutliveTheWholeStaff(t *testing.T) {
	s := crowdedSite(t)
	staff, events := len(s.phones), s.server.Status().Events
	kept := s.server.Exposure().Large.Kept
	for n := range staff {
		s.retire(n)
		s.enrol(phone.Config{Budget: 600_000, SyncPeriod: 1000 * time.Hour})
		for range 3 {
			s.run(2 * time.Second)
			s.syncAll()
		}
		if thin := s.server.Thin(); thin.Entries > 0 {
			t.Fatalf("after %d had left: %+v", n+1, thin)
		}
	}
	if now := s.server.Exposure().Large.Kept; now > kept+kept/10 {
		t.Fatalf("the newcomers took the photos from %d bytes to %d, in the same room", kept, now)
	}
	neverSafe := s.waiting()["photo"]
	if got := s.rebuildFrom(s.phones[staff+2:]...); neverSafe == 0 || got.Events < events-neverSafe {
		t.Fatalf("%d of %d events came back, and only %d were never safe", got.Events, events, neverSafe)
	}
}

func TestAPhotoWithNoRoomKeepsNobodyElseFromRetiring(t *testing.T) {
	s := crowdedSite(t)
	s.enrol(phone.Config{Budget: 600_000, SyncPeriod: 1000 * time.Hour})
	leaver := s.phones[len(s.phones)-1]
	s.syncAll()
	s.syncAll()
	if err := s.server.Retire(fmt.Sprint("phone-", len(s.phones)-1)); err != nil || leaver.Shares().Bytes() == 0 {
		t.Fatalf("with %d bytes of shares: %v", leaver.Shares().Bytes(), err)
	}
	for range 3 {
		s.run(2 * time.Second)
		s.syncAll()
	}
	if s.waiting()["photo"] == 0 || leaver.Shares().Bytes() > 0 {
		t.Fatalf("it still has %d bytes of shares, and waiting are %v", leaver.Shares().Bytes(), s.waiting())
	}
}

func TestAWriteClaimsToHaveSeenAllButThePhotosOfItsPatient(t *testing.T) {
	s := sharingSite(t, 12, 0)
	s.writeWithPhotos(2, 2)
	s.syncAll()
	reader := s.phones[slices.IndexFunc(s.phones, func(p *phone.Phone) bool { return len(p.RunStore().Large()) == 0 })]
	all := reader.RunStore().Holdings().Index.Len()
	for entity, want := range map[event.Entity]int{photographedPatient: all - 4, {Type: "patient", Key: "P-2"}: all} {
		id := must(reader.Write(s.now, event.Write{Entities: []event.Entity{entity}, Kind: "note", Body: []byte(`{}`)}))
		outbox := reader.Outbox()
		seen := outbox[slices.IndexFunc(outbox, func(w phone.Pending) bool { return w.Event.ID == id })].Event.Seen
		if all != 2*sharesPage+4 || seen.All.Len() != want {
			t.Errorf("of %d entries, a write on %v has seen %v", all, entity, seen.All)
		}
	}
}
