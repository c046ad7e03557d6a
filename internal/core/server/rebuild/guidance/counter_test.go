package guidance_test

import (
	"testing"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history/historytest"
	"lifeboat/internal/core/server/rebuild/guidance"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
)

// A bench is a blank server that knows of ten entries of one patient, and a phone that has their counts.
type bench struct {
	*historytest.Fixture
	*guidance.Counter
	phones  []*clients.Client
	entries []event.Entry
	part    directory.Part
}

func newBench(t *testing.T) *bench {
	b := &bench{Fixture: historytest.New(t, "amal"), phones: []*clients.Client{{}}}
	b.entries = b.Stamp(10)
	b.Extend(event.Spans{b.entries[9].Position.Span()})
	signer := directory.Signer{Term: b.Roster.Highest(), Secret: b.Site.Identity.Server.Secret}
	b.part = signer.Counts(b.Extent[0], directory.Counts{b.entries[0].Entities[0]: 10})
	offers := &guidance.Offers{}
	b.phones[0].Ready = true
	offers.Heard(b.phones[0], directory.Holding{Counts: b.Extent})
	b.Counter = guidance.NewCounter(b.History, offers, guidance.RelicsIn(b.Store), directory.Keys{{}}, directory.TagOf)
	return b
}

// absent is how many entries the patient is said to lack.
func (b *bench) absent() int {
	patient := b.entries[0].Entities[0]
	_, absent := directory.Guide{}.Counting(b.Shortfalls()).Narrow(patient, directory.TagOf(patient), nil, nil)
	return absent
}

func TestACountIsNotUsedOnceEntriesHaveComeSince(t *testing.T) {
	b := newBench(t)
	if from, wanted := b.Seek(b.phones); from == nil || wanted.Len() != 10 || !b.Busy(b.phones) {
		t.Fatalf("it asks for %v", wanted)
	}
	b.Take(b.phones[0], []directory.Part{b.part})
	job := b.Count(0)
	b.Hold(b.Seal(b.entries[:4], run.Whole))
	b.Finish(job(), 0)
	if b.absent() != 0 || !b.Busy(b.phones) {
		t.Errorf("it goes by a count of %d, from before four entries came", b.absent())
	}
	b.Finish(b.Count(0)(), 0)
	if b.absent() != 6 || b.Busy(b.phones) || b.Count(0) != nil {
		t.Errorf("it counts %d, or has not finished", b.absent())
	}
}

func TestAPhoneWithForgedCountsDoesNotHoldUpTheRebuild(t *testing.T) {
	b := newBench(t)
	b.part.Signature[0]++
	b.Take(b.phones[0], []directory.Part{b.part})
	if b.Busy(b.phones) || b.Count(0) != nil {
		t.Error("it uses them, or asks the same phone again")
	}
}

func TestAnotherSpellingInAnAbsentPageLeavesTheChartInDoubt(t *testing.T) {
	span := event.Span{Term: 1, From: 1, To: 8}
	unnamed := event.Spans{span}
	spelt := event.Entity{Type: "patient", Key: "p 1"}
	shortfall := directory.NewShortfall(span, unnamed, directory.Counts{spelt: 8}, nil, func(event.Entity) directory.Tag { return 7 })
	guide := directory.Guide{}.Counting([]*directory.Shortfall{shortfall})
	if doubtful, absent := guide.Narrow(event.Entity{Type: "patient", Key: "P-1"}, 7, nil, unnamed); doubtful.Len() != 8 || absent != 0 {
		t.Errorf("the other spelling's chart has %v in doubt, and %d absent", doubtful, absent)
	}
	if doubtful, _ := guide.Narrow(event.Entity{Type: "patient", Key: "P-2"}, 9, unnamed, unnamed); len(doubtful) > 0 {
		t.Errorf("another patient's chart has %v in doubt", doubtful)
	}
}
