package clinic_test

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic/clinictest"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

func TestAPhonesWritesKeepTheirOrderAcrossBootsStampedOrNot(t *testing.T) {
	const hour = 3_600_000
	flag := func(e *event.Entry, c event.Circumstances) { e.Fields = e.Fields.WithCircumstances(c | event.NoServer) }
	for name, c := range map[string]struct {
		firstIsStamped bool
		change         func(first, second *event.Entry)
		inDoubt        bool
	}{
		"by the clock":              {change: func(_, _ *event.Entry) {}},
		"by the link":               {change: func(first, second *event.Entry) { second.After, second.Time = first.ID, first.Time-hour }},
		"by an unchecked clock":     {change: func(first, _ *event.Entry) { flag(first, event.ClockUnchecked) }, inDoubt: true},
		"the stamped one, by clock": {firstIsStamped: true, change: func(_, second *event.Entry) { flag(second, event.ClockUnchecked) }},
		"the stamped one, as seen": {firstIsStamped: true, change: func(first, second *event.Entry) {
			second.Seen.All, second.Time = event.Spans{first.Position.Span()}, first.Time-hour
		}},
	} {
		s := clinictest.New()
		s.Write(1, "P", "register", `{"admit":true,"ward":"B"}`)
		s.Offline(2)
		s.Write(2, "P", "triage", `{"category":"green"}`)
		s.Write(3, "P", "note", `{}`)
		s.Write(2, "P", "triage", `{"category":"red"}`)
		first, second := &s.Entries[1], &s.Entries[3]
		flag(first, 0)
		c.change(first, second)
		if c.firstIsStamped {
			second.Position = event.Position{}
		} else {
			first.Position = event.Position{}
			s.Entries = append(slices.Delete(slices.Clone(s.Entries), 1, 2), *first)
		}
		p := patient(t, s, "P")
		equal(t, name, []any{p.Triage.Category, p.Triage.Disputed}, []any{"red", c.inDoubt})
		if triages := record.History(p.Timeline).Of("triage"); !c.inDoubt {
			equal(t, name+": the timeline", fmt.Sprint(triages[0].Field("category"), " ", triages[1].Field("category")), "green red")
		}
	}
}
