package judge

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

const phones = 4

var first, second = event.NewTerm(1, 7), event.NewTerm(2, 3)

func at(term event.Term, seq int) event.Position { return event.Position{Term: term, Seq: uint32(seq)} }

func span(term event.Term, from, to int) event.Span {
	return event.Span{Term: term, From: uint32(from), To: uint32(to)}
}

// A site is a drill that went well, for a test to spoil. history[i] is line i+1, by phone i%phones.
type site struct {
	*Record
	Ending
	history  []event.Entry
	counters [phones]uint32
	authors  map[event.ID]string // where the export's author is not the true one
	lines    int
}

// newSite has n safe writes in the first term, held by every phone, and all exported.
func newSite(n int) *site {
	s := &site{Record: NewRecord(phones), authors: map[event.ID]string{}}
	for i := range n {
		e := s.write(i % phones)
		e.Position = at(first, i+1)
		s.Told(e.ID, event.Safe, e.Position)
		s.history = append(s.history, e)
	}
	for phone := range phones {
		s.Disks = append(s.Disks, Disk{Phone: phone, Reachable: true, Holding: pool.Holding{Enrolment: event.PhoneID(100 + phone), Bodies: event.Spans{span(first, 1, n)}}})
	}
	s.Custody, s.Status.State, s.Founders = true, whole, []int{0, 1, 2, 3}
	return s
}

// write has a phone make a local write. All bodies are equal, as two real doses' may be.
func (s *site) write(phone int) event.Entry {
	s.lines++
	s.counters[phone]++
	e := event.Entry{Event: event.Event{
		ID:   event.ID{Phone: event.PhoneID(100 + phone), Boot: 9, Counter: s.counters[phone]},
		Kind: "drug_dose", Body: []byte(`{"drug": "ketamine"}`),
		Entities: []event.Entity{{Type: "patient", Key: fmt.Sprint("P-", s.lines%3)}, {Type: "unit", Key: "U"}},
	}}
	s.Wrote(s.lines, phone, e.ID, event.Write{Entities: e.Entities, Kind: e.Kind, Body: e.Body})
	s.Told(e.ID, event.Local, event.Position{})
	return e
}

// copied has a phone make a write that it keeps, that some others carry, and that it is told is copied.
func (s *site) copied(author int, holders ...int) event.Entry {
	e := s.write(author)
	s.Disks[author].Outbox = append(s.Disks[author].Outbox, e.ID)
	for _, n := range holders {
		s.Disks[n].Carried.Add(e.ID)
	}
	s.Told(e.ID, event.Copied, event.Position{})
	return e
}

// destroyLast loses the phone with the highest number that is left.
func (s *site) destroyLast() {
	s.Disks = s.Disks[:len(s.Disks)-1]
	s.Lost(len(s.Disks))
}

// away keeps some phones from the last server, which says so.
func (s *site) away(phones ...int) {
	s.Silent, s.Status.State = phones, caughtUp
	for _, n := range phones {
		s.Disks[n].Reachable = false
		s.Status.Unheard = append(s.Status.Unheard, scenario.PhoneName(n))
	}
}

func (s *site) stamp(e event.Entry, p event.Position) {
	e.Position = p
	s.Told(e.ID, event.Stamped, p)
	s.history = append(s.history, e)
}

// omit takes a line out of the export.
func (s *site) omit(line int) event.Entry {
	e := s.history[line-1]
	s.history = slices.Delete(s.history, line-1, line)
	return e
}

// prune takes a position's body off every phone.
func (s *site) prune(seq int) {
	for i := range s.Disks {
		s.Disks[i].Bodies = s.Disks[i].Bodies.Minus(event.Spans{span(first, seq, seq)})
	}
}

// honestGap makes a site without custody, in which no phone has a line's body and the server lists it.
func (s *site) honestGap(line int) {
	e := s.omit(line)
	s.prune(line)
	s.Disks[0].Index = event.Spans{e.Position.Span()}
	s.Custody, s.Status = false, Status{State: gaps, Missing: 1}
	s.Gaps = []Gap{{Span: e.Position.Span(), Entities: e.Entities, ID: e.ID}}
}

// claimCheckpoint has a server that holds the first so many entries speak of a checkpoint of twelve.
func (s *site) claimCheckpoint(verdict string, events, held int) {
	s.Checkpoints = []CheckpointClaim{{
		Covers: event.Spans{span(first, 1, 12)}, Events: events, Verdict: verdict, State: whole, Held: event.Spans{span(first, 1, held)},
	}}
}

// absentEntry leaves a line with no index, and has the server count it so many times against each of its charts.
func (s *site) absentEntry(line, counted int) {
	s.honestGap(line)
	s.Absences = Absences{Unnamed: []event.Span{s.Gaps[0].Span}, ByChart: map[event.Entity]int{}}
	for _, entity := range s.Gaps[0].Entities {
		s.Absences.ByChart[entity] = counted
	}
	s.Disks[0].Index = nil
	s.Gaps[0].Entities = nil
}

func (s *site) exportText() (text []byte) {
	for _, e := range s.history {
		author, ok := s.authors[e.ID]
		if !ok {
			author = scenario.PhoneName(int(e.ID.Phone) - 100)
		}
		text = export.AppendLine(text, &e, export.Author{Name: author})
	}
	return text
}

func (s *site) verdict(t testing.TB) Verdict {
	t.Helper()
	s.Export = bytes.NewReader(s.exportText())
	v, err := s.Judge(s.Ending)
	if err != nil {
		t.Fatal(err)
	}
	return v
}
