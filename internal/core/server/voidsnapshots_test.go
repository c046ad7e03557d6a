package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/service/rescue"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/store/memstore"
)

// withSnapshotsBeyondARevocation is a site whose first server was revoked by one that had heard of none of its pages.
// The late phones, which are still away, have no runs. Their snapshots have an allergy for each page covered, and notesSaved.
func withSnapshotsBeyondARevocation(t *testing.T) (s *site, late []*phone.Phone, saved int) {
	s = newSite(t, shortPaged)
	disks := s.enrolOnDisks(3, phone.Config{})
	before := disks[0].Clone()
	s.workLong()
	s.phones[0], late = must(phone.Open(before, phone.Config{Random: s.random})), s.phones[1:]
	for _, p := range late {
		for _, it := range p.RunStore().Items() {
			p.RunStore().Remove(it)
		}
	}
	s.connect(s.phones[0])
	s.revokeFirstServerLater()
	parts := late[0].SnapshotAndCounts()
	section := parts[slices.IndexFunc(parts, func(p directory.Part) bool { return p.Name.Kind.IsSection() })]
	return s, late, int(section.Name.Span[0].To)/shortPage + notesSaved
}

// notesSaved is the long stay's last note, and the short stay's two.
const notesSaved = 3

func (s *site) revokeFirstServerLater() {
	s.run(10 * time.Second)
	s.pass(time.Hour)
	dead, _ := s.server.Roster().ServerOf(s.server.Roster().Vector()[0].Term)
	check(s.t, s.server.RevokeServer(s.root, dead))
	s.run(5 * time.Second)
}

func (s *site) rescuedWith(keys ...directory.Key) rescue.Report {
	pool := rescue.Pool{DirectoryKeys: keys}
	for _, p := range s.phones {
		check(s.t, pool.Add(must(bundle.Parse(bundle.Of(p).Marshal()))))
	}
	return must(pool.Merge()).Report
}

func TestASnapshotBeyondARevocationIsReviewed(t *testing.T) {
	s, late, saved := withSnapshotsBeyondARevocation(t)
	s.connect(late...)
	s.run(10 * time.Second)
	if n := len(s.server.ForReview()); n != saved {
		t.Fatalf("%d events are held, and the snapshot had %d", n, saved)
	}
	s.syncAll() // which must not replace those snapshots
	s.replace()
	s.connect(s.phones...)
	s.run(10 * time.Second)
	check(t, s.server.AcceptEvents(s.server.HeldForReview().IDs()))
	s.run(5 * time.Second)
	if n := allergies(must(s.server.Chart(longStay)())); n != saved-notesSaved {
		t.Errorf("the next server accepts them, and has %d of %d", n, saved-notesSaved)
	}
}

func TestASnapshotBeyondARevocationIsReviewedFromAFile(t *testing.T) {
	s, late, saved := withSnapshotsBeyondARevocation(t)
	for _, part := range late[0].SnapshotAndCounts() {
		check(t, s.server.ReceivePart(late[0].Key(), part))
	}
	held, stamps := len(s.server.ForReview()), len(must(s.server.HeldForReview().Voids()))
	if held != saved || stamps != held {
		t.Errorf("%d events are held, %d with their positions, and the snapshot had %d", held, stamps, saved)
	}
}

func TestARescueHoldsASnapshotBeyondARevocationForReview(t *testing.T) {
	s, _, saved := withSnapshotsBeyondARevocation(t)
	if got := s.rescuedWith(shortPaged.DirectoryKey); got.Events != 0 || got.ForReview != saved || got.LockedSnapshot {
		t.Errorf("with the kit: %+v", got)
	}
	if got := s.rescuedWith(); !got.LockedSnapshot {
		t.Errorf("with no kit: %+v", got)
	}
}

func (s *site) revokeWithoutTheFirstPhonesSnapshot(disks []*memstore.Store) {
	present := s.phones[1:]
	for i := range present {
		directory.Open(disks[i+1]).Fit(0, 0)
		present[i] = must(phone.Open(disks[i+1], phone.Config{Random: s.random}))
	}
	s.connect(present...)
	s.revokeFirstServerLater()
}

func TestARescueHoldsWhatARevokedServersSnapshotHasOfAGapForReview(t *testing.T) {
	s, disks := withoutItsSecondPage(t)
	s.revokeWithoutTheFirstPhonesSnapshot(disks)
	if got := s.rescuedWith(shortPaged.DirectoryKey); got.ForReview != 1 || got.Missing.Len() != shortPage {
		t.Errorf("%+v", got)
	}
}

func TestNoRebuildEndsBeforeAVoidSnapshotHasComeForReview(t *testing.T) {
	s, late, saved := withSnapshotsBeyondARevocation(t)
	s.connect(late...)
	for range 100 {
		for s.step() {
			if status := s.server.Status(); status.State != server.Rebuilding && len(status.Unheard) == 0 && status.ForReview != saved {
				t.Fatalf("it is %s with every phone heard, and holds %d of %d events", status.State, status.ForReview, saved)
			}
		}
		s.run(100 * time.Millisecond)
	}
	s.expect(server.CaughtUp, 0) // the founding is void too
}

func TestAChartKeepsASnapshotsAllergiesOnceItsSignerIsRevoked(t *testing.T) {
	s, _ := withoutItsSecondPage(t)
	s.connect(s.phones...)
	s.revokeFirstServerLater()
	var shown []int
	for _, next := range []func(){s.restart, s.replace, nil} {
		shown = append(shown, allergies(must(s.server.EarlyChart(longStay, nil)())))
		if next != nil {
			next()
			s.connect(s.phones...)
			s.run(20 * time.Second)
		}
	}
	if slices.Min(shown) != longPages {
		t.Errorf("at once, after a restart and on a replacement it has %v of %d allergies", shown, longPages)
	}
}

// A thief could have signed a snapshot that no server had seen by the revocation.
func TestAChartIsLentNothingByASnapshotThatComesAfterItsSignerIsRevoked(t *testing.T) {
	s, disks := withoutItsSecondPage(t)
	s.revokeWithoutTheFirstPhonesSnapshot(disks)
	for _, next := range []func(){
		func() { s.connect(s.phones[0]); s.run(20 * time.Second) },
		func() { s.restart(); s.meetPhones() },
		func() { s.replace(); s.meetPhones() },
	} {
		next()
		if early := must(s.server.EarlyChart(longStay, nil)()); allergies(early) != longPages-1 || early.Early != nil {
			t.Fatalf("the chart has %d of %d allergies, and says %+v", allergies(early), longPages, early.Early)
		}
	}
}
