package server_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

func patientNamed(key string) event.Entity { return event.Entity{Type: "patient", Key: key} }

// countingCare notes each entity that is judged.
type countingCare struct {
	clinic.Care
	judged map[event.Entity]bool
}

func (c countingCare) NewJudge() census.Judge { return c }

func (c countingCare) Use(entity event.Entity, history census.History) (census.Use, error) {
	c.judged[entity] = true
	return c.Care.NewJudge().Use(entity, history)
}

// busyWard has a page for each hour, in which a patient comes and goes. Three others came at the start, and were given a
// dose then: "quiet", "spelt", who has a second spelling and so is in no snapshot, and "leaves", who is discharged
// once the server has died. Its server has been replaced by a blank one.
func busyWard(t *testing.T) (s *site, judged map[event.Entity]bool) {
	return busyWardWith(t, func(*site) {})
}

func busyWardWith(t *testing.T, beforeReplacing func(*site)) (s *site, judged map[event.Entity]bool) {
	return busyWardOf(t, 3, beforeReplacing)
}

func busyWardOf(t *testing.T, phones int, beforeReplacing func(*site)) (s *site, judged map[event.Entity]bool) {
	s = newSite(t, shortPaged, make([]phone.Config, phones)...)
	write := func(key, kind, body string) {
		must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{patientNamed(key)}, Kind: kind, Body: []byte(body)}))
	}
	for _, key := range []string{"quiet", "spelt", "leaves"} {
		write(key, "register", `{"ward":"0","admit":true}`)
		write(key, "drug_dose", `{"drug":"gentamicin"}`)
	}
	write("SPELT", "note", `{}`)
	for range 3 {
		write("quiet", "note", `{}`)
	}
	for range shortPage - 3 {
		write("leaves", "note", `{}`)
	}
	for page := range longPages - 2 {
		key := fmt.Sprint("gone-", page)
		write(key, "register", `{"ward":"1","admit":true}`)
		for range shortPage - 2 {
			text := make([]byte, 300) // so that pages are much larger than their part of a snapshot
			must(s.random.Read(text))
			write(key, "note", fmt.Sprintf(`{"text":"%x"}`, text))
		}
		write(key, "discharge", `{"outcome":"home"}`)
		s.run(100 * time.Millisecond)
		s.now.Wall += time.Hour.Milliseconds()
	}
	s.syncAll()
	beforeReplacing(s)
	judged = map[event.Entity]bool{}
	s.cfg.Care = countingCare{cases.Care(), judged}
	s.replace()
	write("leaves", "discharge", `{"outcome":"home"}`)
	return s, judged
}

// A listFollower is an open app.
type listFollower struct {
	*site
	list *census.List
}

// follow takes any list that has come, and asks for the next.
func (f *listFollower) follow() {
	p := f.phones[1]
	if answer := p.TakeList(); answer != nil && len(answer.Packed) > 0 {
		changes := must(answer.Changes())
		signer, _ := p.Roster().ServerOf(changes.Header.Edition.Term)
		f.list = must(f.list.Apply(changes, signer))
	}
	if awaited, _ := p.Awaiting(); !awaited {
		p.Ask(&wire.AskList{Have: f.list.Header.Edition})
	}
}

func (f *listFollower) keys() (keys []string) {
	for _, line := range f.list.Lines {
		keys = append(keys, line.Entity.Key)
	}
	return keys
}

func TestTheFirstListComesBeforeTheOldPagesAndHasEveryPatientInCare(t *testing.T) {
	s, judged := busyWard(t)
	f := listFollower{site: s, list: &census.List{}}
	var dose bool
	s.jobsInATick = 2 // so that time passes for the phones too
	var events int
	s.rebuildUntil(func() bool {
		if f.follow(); len(f.list.Lines) == 0 {
			return false
		}
		events = s.server.Status().Events
		source := s.server.ForCare()
		dose = source != nil && slices.ContainsFunc(must(source.Read(patientNamed("quiet"), nil)), func(e event.Entry) bool { return e.Kind == "drug_dose" })
		return true
	})
	if want := []string{"SPELT", "quiet", "spelt"}; events > longPages*shortPage*3/4 || !slices.Equal(f.keys(), want) || !f.list.Early() || f.list.Partial() {
		t.Errorf("after %d events the list has %q, within %+v", events, f.keys(), f.list.Limits)
	}
	if !f.list.Ready(patientNamed("quiet")) || !dose || !f.list.Ready(patientNamed("spelt")) {
		t.Errorf("the list is still gathering %v, and the quiet patient's old dose is there: %t", f.list.Limits.Gathering, dose)
	}
	for range 20 {
		f.follow()
		s.run(time.Second)
	}
	if want := []string{"SPELT", "quiet", "spelt"}; !slices.Equal(f.keys(), want) || f.list.Early() || s.server.Status().State != server.Whole {
		t.Errorf("in the end the list has %q, within %+v", f.keys(), f.list.Limits)
	}
	if len(judged) > longPages/2 {
		t.Errorf("%d charts were judged, of which few were in use or recent", len(judged))
	}
}

func TestAChartThatNoSnapshotHasIsNotReadyOnceItIsWrittenOn(t *testing.T) {
	s, _ := busyWard(t)
	must(s.phones[0].Write(s.now, event.Write{Entities: []event.Entity{patientNamed("spelt")}, Kind: "note", Body: []byte(`{}`)}))
	f := listFollower{site: s, list: &census.List{}}
	s.jobsInATick = 2
	s.rebuildUntilWith(1, func() bool {
		f.follow()
		return len(f.list.Lines) > 0
	})
	if line, listed := f.list.Find(patientNamed("spelt")); !listed || f.list.Ready(line.Entity) || len(line.Wards) > 0 {
		t.Errorf("its line is %+v, within %+v", line, f.list.Limits)
	}
}

// ageSnapshots leaves the phones' snapshots as those of release 0.8.0 are read: with essentials alone, and no shortlist.
func (s *site) ageSnapshots() {
	signer := directory.Signer{Term: s.server.Term(), Secret: s.cfg.Identity.Secret}
	for i, disk := range s.stores {
		kept := directory.Open(disk)
		held := kept.Holding()
		for number, part := range kept.Read(directory.Holding{Snapshot: held.Snapshot, Sections: held.Sections}) {
			section := directory.Guide{}.With(s.cfg.DirectoryKey.Unlock(part)).Snapshot()
			section.Shortlist = nil
			for entity, chart := range section.Charts {
				essentials := slices.DeleteFunc(chart.Entries(), func(e event.Entry) bool { return clinic.Care{}.Routine(e.Kind) })
				section.Add(entity, essentials, directory.Carried{Depth: census.Essentials})
			}
			kept.Keep(signer.Section(part.Name.Span[0], number, section))
		}
		s.phones[i] = must(phone.Open(disk, phone.Config{Random: s.random}))
	}
}

func TestAnOldSnapshotGivesAListThatSaysItIsPartial(t *testing.T) {
	s, _ := busyWardWith(t, (*site).ageSnapshots)
	f := listFollower{site: s, list: &census.List{}}
	s.jobsInATick = 2
	var boardMayBeEarly bool
	s.rebuildUntil(func() bool {
		f.follow()
		boardMayBeEarly = cases.CanBeEarly(s.server)
		return len(f.list.Lines) > 0
	})
	if !slices.Equal(f.keys(), []string{"quiet"}) || !f.list.Partial() || f.list.Ready(patientNamed("quiet")) || boardMayBeEarly {
		t.Errorf("the list has %q, within %+v, and the board may be early: %t", f.keys(), f.list.Limits, boardMayBeEarly)
	}
	for range 20 {
		f.follow()
		s.run(time.Second)
	}
	if !slices.Equal(f.keys(), []string{"SPELT", "quiet", "spelt"}) || f.list.Early() {
		t.Errorf("in the end the list has %q, within %+v", f.keys(), f.list.Limits)
	}
}
