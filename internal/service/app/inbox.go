package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// bandsUnchecked is said of a unit that went to two wristbands, by a phone that may lack their merge.
var bandsUnchecked = phrase.Say("lacks.bandsUnchecked")

// A Notice is one thing in the inbox: an alert, or a write of this phone's that the server refused.
type Notice struct {
	Alert   *record.Alert `json:"alert,omitempty"`
	Refused event.ID      `json:"refused,omitzero"`
	About   phrase.Phrase `json:"about"`
	Entity  event.Entity  `json:"entity"`
	Text    phrase.Phrase `json:"text"`
	Time    int64         `json:"time"`
}

// inbox puts conflicts and refusals before late arrivals, of which an outage leaves many. Then the newest comes first.
func (a *App) inbox() []Notice {
	notices := a.refusals()
	for entity, l := range a.board.Lines {
		for _, alert := range l.Alerts {
			if alert.Kind == record.AlertUnit && slices.ContainsFunc(l.patientChains(), a.files().Behind) {
				alert.Text += " " + bandsUnchecked
			}
			notices = append(notices, Notice{Alert: &alert, About: a.about(entity), Entity: alert.Entity, Text: alert.Text, Time: alert.Time})
		}
	}
	// A unit that went to two patients is a hazard for each. While the ward has one of those, the unit's own alert adds nothing.
	hazards := map[string]bool{}
	for _, n := range notices {
		if n.Alert != nil && n.Alert.Hazard {
			hazards[n.Alert.ID] = true
		}
	}
	notices = slices.DeleteFunc(notices, func(n Notice) bool { return n.Alert != nil && !n.Alert.Hazard && hazards[n.Alert.ID] })
	late := func(n Notice) int {
		if n.Alert != nil && n.Alert.Kind == record.AlertLate {
			return 1
		}
		return 0
	}
	slices.SortFunc(notices, func(a, b Notice) int {
		return cmp.Or(late(a)-late(b), cmp.Compare(b.Time, a.Time), cmp.Compare(a.About+a.Text, b.About+b.Text))
	})
	return notices
}

func (a *App) refusals() []Notice {
	notices := []Notice{}
	for _, w := range a.outbox() {
		if w.State == event.Refused && !w.Dismissed {
			what := clinic.Describe(record.NewRecord(&event.Entry{Event: w.Event}))
			entity := w.Event.Entities[0]
			text := phrase.Say("refusal.write", "record", what, "reason", w.Reason)
			notices = append(notices, Notice{Refused: w.Event.ID, About: a.about(entity), Entity: entity, Text: text, Time: w.Event.Time})
		}
	}
	return notices
}

// dismiss takes a refused write out of the inbox. The write stays on the phone until that retires.
func (a *App) dismiss(id event.ID) any {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Dismiss(id) })
	a.version++
	return nil
}

func (a *App) about(entity event.Entity) phrase.Phrase {
	if entity.Type == record.UnitType {
		return phrase.Say("blood.title")
	}
	card := a.files().Card(entity)
	if name := cmp.Or(card.Name, card.Alias); name != "" {
		return phrase.Join(" ", name, phrase.Bracketed(entity.Key))
	}
	return phrase.Plain(entity.Key)
}

func (a *App) outbox() (writes []phone.Pending) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { writes = p.Outbox() })
	return writes
}
