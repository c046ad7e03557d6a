package guidance_test

import (
	"fmt"
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/rebuild/guidance"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

func troveOf(h *history.History, st store.Store) *guidance.Trove {
	return guidance.OpenTrove(h, guidance.RelicsIn(st), nil, func(event.Spans) event.Spans { return nil })
}

func TestEachSectionIsTakenOnceAndOutlivesARestart(t *testing.T) {
	f := historytest.New(t, "amal")
	f.Extend(event.Spans{f.Stamp(10)[9].Position.Span()})
	signer := directory.Signer{Term: f.Roster.Highest(), Secret: f.Site.Identity.Server.Secret}
	offers := &guidance.Offers{}
	var phones []*clients.Client
	stores := map[*clients.Client]*directory.Store{}
	addPhone := func(covers event.Span, sections ...int) {
		phone := &clients.Client{}
		phone.Ready = true
		phones = append(phones, phone)
		stores[phone] = directory.Open(memstore.New())
		for _, n := range sections {
			section := &directory.Snapshot{Covers: event.Spans{covers}, Ends: []int64{0}}
			section.Add(event.Entity{Type: "patient", Key: fmt.Sprint(n)}, nil, directory.Carried{})
			stores[phone].Keep(signer.Section(covers, n, section))
		}
		offers.Heard(phone, stores[phone].Holding())
	}
	newest, older := f.Extent[0], f.Extent[0]
	older.To--
	addPhone(older, 0, 1, 2, 3, 4)
	addPhone(newest, 0, 1)
	addPhone(newest, 1)
	addPhone(newest, 1, 2)

	open := func() *guidance.Consultant {
		return guidance.NewConsultant(f.History, offers, troveOf(f.History, f.Store))
	}
	consultant := open()
	var coming directory.Holding
	answers := map[*clients.Client][]directory.Part{}
	sent := 0
	for range phones {
		if from, wanted := consultant.Seek(phones, coming); from != nil {
			coming = coming.Plus(wanted)
			answers[from] = stores[from].Read(wanted)
			sent += len(answers[from])
		}
	}
	for from, parts := range answers {
		consultant.Add(consultant.Take(from, coming, parts)())
	}
	if got := consultant.Guide().Snapshot(); sent != 3 || len(got.Charts) != 3 || !got.Covers.Covers(newest) {
		t.Errorf("%d sections were sent, and make %d charts that cover %v; want the newest three", sent, len(got.Charts), got.Covers)
	}
	if from, wanted := consultant.Seek(phones, directory.Holding{}); from != nil || consultant.Growing() {
		t.Errorf("it still wants %v", wanted)
	}
	if kept := len(open().Guide().Snapshot().Charts); kept != 3 {
		t.Errorf("after a restart it has %d charts", kept)
	}
}

func TestASlowPhonesSnapshotIsTakenOnceNothingElseCanBe(t *testing.T) {
	f := historytest.New(t, "amal")
	f.Extend(event.Spans{f.Stamp(10)[9].Position.Span()})
	slow := &clients.Client{}
	slow.Ready = true
	slow.Slowness = 10
	offers := &guidance.Offers{}
	offers.Heard(slow, directory.Holding{Snapshot: f.Extent, Sections: 1, Volumes: f.Extent})
	consultant := guidance.NewConsultant(f.History, offers, troveOf(f.History, f.Store))
	for _, fetching := range []bool{true, false} {
		consultant.Due(guidance.Survey{Fetching: fetching})
		if from, _ := consultant.Seek([]*clients.Client{slow}, directory.Holding{}); (from == nil) != fetching {
			t.Errorf("history is being fetched: %t; the slow phone is asked: %t", fetching, from != nil)
		}
	}
}

func TestAnOldSnapshotIsNotTakenWhilePhonesAreArriving(t *testing.T) {
	const pages = 3 * directory.VolumePages
	f := historytest.New(t, "amal")
	first := f.Stamp(1)[0].Position
	upTo := func(page int) event.Spans {
		return event.Spans{{Term: first.Term, From: 1, To: uint32(page * first.Page().Len())}}
	}
	f.Extend(upTo(pages))
	for _, c := range []struct {
		covers          int
		arriving, taken bool
	}{{pages / 2, true, false}, {pages / 2, false, true}, {pages - directory.FreshWithin, true, true}} {
		phone, offers := &clients.Client{}, &guidance.Offers{}
		phone.Ready = true
		offers.Heard(phone, directory.Holding{Snapshot: upTo(c.covers), Sections: 1})
		consultant := guidance.NewConsultant(f.History, offers, troveOf(f.History, f.Store))
		consultant.Due(guidance.Survey{Fetching: true, Arriving: c.arriving})
		if from, _ := consultant.Seek([]*clients.Client{phone}, directory.Holding{}); (from != nil) != c.taken || !consultant.Growing() {
			t.Errorf("%+v: the phone is asked: %t, and a snapshot is expected: %t", c, from != nil, consultant.Growing())
		}
	}
}
