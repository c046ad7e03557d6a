//go:build unix

package story

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/check/client"
	"lifeboat/check/record"
)

// dayIsCalm times writes when nothing is wrong, and then while new phones make their first sync.
func (s *site) dayIsCalm() {
	s.settle(false)
	s.busy()
	s.calm("an ordinary day", func() { time.Sleep(10 * time.Second) })
	s.calm("two phones' first syncs", func() {
		s.enrol(s.servers[0], "late-a")
		s.enrol(s.servers[0], "late-b")
		time.Sleep(10 * time.Second)
	})
}

// nursesDisagree has two nurses triage and dose one patient with no server. The milder triage is stamped last. Each works
// with no other phone in reach, since a dose that could have been seen through a hub would raise a third alert.
func (s *site) nursesDisagree() {
	v := s.servers[0]
	nurses := s.draw(2)
	patient := client.Patient("P-disputed")
	s.destroy(v)
	killPhones(s.phones...)
	for i, category := range []string{"red", "green"} {
		s.boot(nurses[i])
		nurses[i].chart(patient, "triage", `{"category":"`+category+`"}`)
		nurses[i].chart(patient, "drug_dose", `{"drug":"morphine","order":"o","due":1}`)
		killPhones(nurses[i])
	}
	s.serve(v)
	s.work(without(s.phones, nurses[1])...)
	must(nurses[0].reaches(nurses[0].chart(patient, "note", `{}`), record.Safe))
	s.work(nurses[1])
	s.recovers(v)
	s.expect(6, "writes that did not know of each other are both kept, and raise an alert", s.shows(patient, "red", "dose", "triage"))
}

// staysAreLong has two patients' first records grow older than the eight terms that every write names. A nurse who
// has one's, and never had the other's, then triages both.
func (s *site) staysAreLong() {
	v := s.servers[0]
	phones := s.draw(len(s.phones))
	away := phones[0]
	first := phones[1]
	last := phones[2]
	known := client.Patient("P-long-known")
	unknown := client.Patient("P-long-unknown")
	first.chart(known, "allergy", `{"substance":"latex"}`)
	must(first.reaches(first.chart(known, "triage", `{"category":"red"}`), record.Safe))

	killPhones(phones[1:]...)
	must(away.reaches(away.chart(unknown, "triage", `{"category":"red"}`), record.Stamped))
	killPhones(away)
	s.destroy(v)
	s.work(phones[1:]...)
	for range 12 {
		v.kill()
		s.serve(v)
		must(last.reaches(last.write("P-1", `{}`, ""), record.Safe))
	}
	time.Sleep(6 * time.Second) // three sync periods
	last.chart(known, "drug_order", `{"drug":"morphine"}`)
	last.chart(known, "triage", `{"category":"green"}`)
	must(last.reaches(last.chart(unknown, "triage", `{"category":"green"}`), record.Safe))
	s.work(away)
	s.recovers(v)
	s.expect(6, "an old record that its successor had raises no alert", s.shows(known, "green"))
	s.expect(6, "an old triage that its successor never had still stands", s.shows(unknown, "red", "triage"))
}

// chart records care, and waits for the phone to have it.
func (p *phone) chart(patient client.Entity, kind, body string) client.Write {
	w := client.NewWrite(patient, kind, body)
	p.Send(w)
	must(p.reaches(w, record.Local, record.Stamped, record.Safe))
	return w
}

// shows is a failure unless a patient has the category, and alerts of just these kinds.
func (s *site) shows(patient client.Entity, category string, alerts ...string) error {
	state, err := s.servers[0].api.Clinical(s.ctx, patient)
	if err != nil {
		return fmt.Errorf("the chart of %v: %w", patient, err)
	}
	var kinds []string
	for _, alert := range state.Alerts {
		kinds = append(kinds, alert.Kind)
	}
	slices.Sort(kinds)
	return unless(state.Triage.Category == category && slices.Equal(kinds, alerts), "%v has %+v", patient, state)
}
