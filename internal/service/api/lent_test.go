package api

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

func TestAHugeChartHasWhatASnapshotLendsIt(t *testing.T) {
	s := newSite(t, 0, server.Config{PageSize: 4, NoCustody: true, Care: clinic.Care{}, Recent: time.Second})
	s.maxAge = time.Second
	for i := range 3 {
		s.enrol(fmt.Sprint("phone-", i))
	}
	s.write(0, line("in", "register", `{"name":"Amal"}`), line("in", "allergy", `{"substance":"penicillin"}`))
	s.write(0, slices.Repeat([]string{line("other", "note", `{"text":"resting"}`)}, 160)...)
	s.write(0, line("in", "drug_dose", `{"drug":"morphine"}`)) // so that the chart is in use
	time.Sleep(3 * time.Second)                                // so that the phones keep only the index of all that, and a snapshot
	s.syncAll()
	s.phones[0].Close() // its outbox has everything
	for range 20 {
		s.write(1, line("in", "note", photo(100_000)))
	}
	want := fields{"timeline.0.body.name": "Amal", "timeline.1.body.substance": "penicillin", "timeline.#(body.photo)#|#": "20"}
	if s.inOneTerm() {
		want["records"], want["early.from_snapshot"], want["timeline.22.body"] = "23", "2", "photo"
	}
	s.stop()
	s.replace()
	s.awaitHeard(fields{"state": "gaps"}, "phone-0")

	s.await(v1+"charts/patient/in", want)
	s.expectSameWhenHugeAs(want, "in")
}

func TestLentEntriesAreShownOnceAndInTheirPlaces(t *testing.T) {
	at := func(seqs ...uint32) (entries []event.Entry) {
		for _, seq := range seqs {
			entries = append(entries, event.Entry{Position: event.Position{Term: 1, Seq: seq}})
		}
		return entries
	}
	chain := func(thin event.Thinner) error {
		thin(append(thin(at(2, 4)), at(6, 7)...))
		return nil
	}
	read := withLent(chain, lentAmong(at(1, 2, 3, 5, 6, 9), at(2)))
	for range 2 {
		var shown []uint32
		err := read(func(entries []event.Entry) []event.Entry {
			for _, e := range entries {
				shown = append(shown, e.Position.Seq)
			}
			return entries[:0]
		})
		if err != nil || !slices.Equal(shown, []uint32{1, 2, 3, 4, 5, 6, 7, 9}) {
			t.Errorf("shown %v: %v", shown, err)
		}
	}
}
