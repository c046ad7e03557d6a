package rescue

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/service/export"
)

func lineOn(key, kind string, at event.Position) Line {
	return Line{Event: event.Event{Kind: kind, Entities: []event.Entity{{Type: "patient", Key: key}}}, Position: at}
}

func TestWhatWasSeenInThisSitesOwnTermsIsKeptAsItIs(t *testing.T) {
	var p places
	for seq := uint32(1); seq < 100; seq += 2 { // the file lacks every other event
		at := event.Position{Term: 7, Seq: seq}
		p.follow(lineOn("P-2", "note", at), at)
	}
	got := p.restate(lineOn("P-1", "discharge", event.Position{}), [][2]event.Position{{{Term: 7, Seq: 1}, {Term: 7, Seq: 100}}},
		func(term event.Term) bool { return term == 7 })
	if want := (event.Spans{{Term: 7, From: 1, To: 100}}); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestWhatWasSeenOfALinesOwnChartOutlastsLiveWrites(t *testing.T) {
	var p places
	put := func(seq uint32, line Line) { // after each comes a live write
		line.Position = event.Position{Term: 7, Seq: seq}
		p.follow(line, event.Position{Term: 9, Seq: 2 * seq})
	}
	merge := lineOn("U-1", "merge", event.Position{})
	merge.Entities = append(merge.Entities, event.Entity{Type: "patient", Key: "P-1"})
	put(1, lineOn("U-1", "triage", event.Position{}))
	put(2, lineOn("p1", "move", event.Position{}))
	put(3, merge)
	for seq := uint32(4); seq < 100; seq++ {
		put(seq, lineOn("P-1", "vitals", event.Position{}))
	}
	put(100, lineOn("P-1", "triage", event.Position{}))
	got := p.restate(lineOn("P-1", "discharge", event.Position{}), [][2]event.Position{{{Term: 7, Seq: 1}, {Term: 7, Seq: 99}}},
		func(event.Term) bool { return false })
	for seq, want := range map[uint32]bool{2: true, 3: false, 4: true, 6: true, 198: true, 200: false} {
		if got.Has(event.Position{Term: 9, Seq: seq}) != want || len(got) > event.MaxSeenSpans {
			t.Errorf("that %d was seen is %v, in %v", seq, want, got)
		}
	}
}

func TestABodyThatAnEarlierReleaseStoredIsTakenHoweverDeep(t *testing.T) {
	body := strings.Repeat(`{"a":`, 3*event.MaxDepth) + "1" + strings.Repeat("}", 3*event.MaxDepth)
	export := fmt.Sprintf(`{"type":"patient","key":"P","kind":"note","body":%s,"id":"00000001-00000000000e-1","position":"1.00000000:1"}`, body)
	if survey, err := SurveyOf(strings.NewReader(export)); err != nil || survey.Events != 1 {
		t.Errorf("%d events, %v", survey.Events, err)
	}
}

func TestWhatWasSeenUnderASecondStampIsSeenAfterAnImport(t *testing.T) {
	first, second := event.Position{Term: event.NewTerm(1, 0), Seq: 4}, event.Position{Term: event.NewTerm(2, 0), Seq: 9}
	triage := event.Entry{Event: lineOn("P-1", "triage", first).Event, Position: first, Again: []event.Position{second}}
	triage.ID = event.ID{Phone: 1, Boot: 1, Counter: 1}
	triage.Body = []byte(`{}`)
	var p places
	now := event.Position{Term: event.NewTerm(5, 0), Seq: 1}
	for line, err := range Lines(bytes.NewReader(export.AppendLine(nil, &triage, export.Author{}))) {
		if err != nil {
			t.Fatal(err)
		}
		p.follow(line, now)
	}
	for seen, want := range map[event.Position]bool{second: true, {Term: second.Term, Seq: 8}: false} {
		got := p.restate(lineOn("P-1", "triage", event.Position{}), [][2]event.Position{{seen, seen}}, func(event.Term) bool { return false })
		if got.Has(now) != want {
			t.Errorf("%s is restated as %v", seen, got)
		}
	}
}
