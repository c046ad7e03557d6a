package server_test

import (
	"slices"
	"testing"
	"time"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// lenders are the open apps of all a site's phones. Each offers its list to a new server.
type lenders struct {
	*site
	lists []*census.List
}

func (l *lenders) follow() {
	for i, p := range l.phones {
		answer := p.TakeList()
		if answer != nil && len(answer.Packed) > 0 {
			changes := must(answer.Changes())
			signer, _ := p.Roster().ServerOf(changes.Header.Edition.Term)
			l.lists[i] = must(l.lists[i].Apply(changes, signer))
		}
		have := l.lists[i].Header.Edition
		ask := &wire.AskList{Have: have, Offers: have.Term != l.server.Term(), Fresh: true}
		if answer != nil && answer.Borrows {
			ask.Lend(l.lists[i])
		}
		if awaited, _ := p.Awaiting(); !awaited {
			p.Ask(ask)
		}
	}
}

const tick = 20 * time.Millisecond

func (l *lenders) followFor(d time.Duration) {
	for range d / tick {
		l.follow()
		l.run(tick)
	}
}

// lendingWard is a busyWard whose apps all had a list when its server died.
func lendingWard(t *testing.T) (l *lenders, judged map[event.Entity]bool) {
	const phones = 4
	l = &lenders{lists: slices.Repeat([]*census.List{{}}, phones)}
	write := func(key, kind, body string) {
		must(l.phones[0].Write(l.now, event.Write{Entities: []event.Entity{patientNamed(key)}, Kind: kind, Body: []byte(body)}))
	}
	_, judged = busyWardOf(t, phones, func(s *site) {
		l.site = s
		l.followFor(time.Second)
		s.run(time.Second)
		for _, p := range s.phones {
			p.TakeList()
		}
		write("quiet", "drug_dose", `{"drug":"cefazolin"}`) // it is stamped, and no list has it
		s.run(time.Second)
	})
	write("quiet", "move", `{"ward":"7"}`)
	write("new", "register", `{"ward":"5","admit":true}`)
	write("gone-1", "drug_dose", `{"drug":"morphine"}`)
	return l, judged
}

func TestTheFirstListFollowsFromABorrowedOneAndFoldsNoChart(t *testing.T) {
	l, judged := lendingWard(t)
	l.jobsInATick = 1 // so that the old pages take a while
	l.connect(l.phones...)
	for end := l.now.Mono + time.Minute; l.lists[1].Header.Edition.Term != l.server.Term() || l.server.Term() == 0; l.followFor(tick) {
		if l.now.Mono > end {
			t.Fatal("no list comes")
		}
	}
	first := l.lists[1]
	if !first.Early() || first.Partial() || len(judged) > 0 {
		t.Fatalf("the first list is %v, within %+v, and %d charts were folded", first.Header.Edition, first.Limits, len(judged))
	}
	for key, ready := range map[string]bool{"quiet": true, "spelt": true, "new": true, "gone-1": false} {
		if _, listed := first.Find(patientNamed(key)); !listed || first.Ready(patientNamed(key)) != ready {
			t.Errorf("%s is listed: %t, and should be ready: %t", key, listed, ready)
		}
	}

	l.jobsInATick = 0
	l.followFor(10 * time.Second)
	whole := l.lists[1]
	if whole.Early() || len(whole.Lines) < 4 {
		t.Fatalf("the last list has %d lines, within %+v", len(whole.Lines), whole.Limits)
	}
	for _, want := range whole.Lines {
		line, listed := first.Find(want.Entity)
		if !listed || slices.ContainsFunc(want.Wards, func(ward string) bool { return !line.NeededBy(ward) }) {
			t.Errorf("the first list has %+v in place of %+v", line, want)
		}
		if first.Ready(want.Entity) && line.Tally.Lacks(want.Tally)+want.Tally.Lacks(line.Tally) > 0 {
			t.Errorf("the first list counts %+v of %s, and the last %+v", line.Tally, want.Entity.Key, want.Tally)
		}
	}
}

func TestOldPagesWaitWhileTheFirstListAwaitsTheBacklog(t *testing.T) {
	l, _ := lendingWard(t)
	for range 2000 {
		must(l.phones[3].Write(l.now, event.Write{Entities: []event.Entity{patientNamed("quiet")}, Kind: "note", Body: []byte(`{}`)}))
	}
	l.jobsInATick = 1
	l.connect(l.phones...)
	waited := false
	for end := l.now.Mono + time.Minute; l.now.Mono < end && (l.lists[1].Header.Edition.Term != l.server.Term() || l.server.Term() == 0); l.followFor(tick) {
		waited = waited || l.server.HistoryWeight() == 0
	}
	if weight := l.server.HistoryWeight(); !waited || weight == 0 {
		t.Errorf("the history waited: %t, and after the first list it has the weight %v", waited, weight)
	}
}
