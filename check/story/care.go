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
	s.log.Calm("an ordinary day", func() { time.Sleep(10 * time.Second) })
	s.log.Calm("two phones' first syncs", func() {
		s.enrol(s.servers[0], "late-a")
		s.enrol(s.servers[0], "late-b")
		time.Sleep(10 * time.Second)
	})
}

// nursesDisagree has two nurses triage and dose one patient with no server. The milder triage is stamped last.
func (s *site) nursesDisagree() {
	v, nurses, patient := s.servers[0], s.draw(2), client.Patient("P-disputed")
	chart := func(p *phone, kind, body string) client.Write {
		w := client.NewWrite(patient, kind, body)
		p.Send(w)
		must(p.reaches(w, record.Local, record.Stamped, record.Safe))
		return w
	}
	s.destroy(v)
	for i, category := range []string{"red", "green"} {
		chart(nurses[i], "triage", `{"category":"`+category+`"}`)
		chart(nurses[i], "drug_dose", `{"drug":"morphine","order":"o","due":1}`)
	}
	killPhones(nurses[1])
	s.serve(v)
	must(nurses[0].reaches(chart(nurses[0], "note", `{}`), record.Safe))
	s.work(nurses[1])
	s.recovers(v)
	s.expect(6, "writes that did not know of each other are both kept, and raise an alert", s.shows(patient, "red", "dose", "triage"))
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
