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

// A Notice is one thing in the inbox: an alert, or a write of this phone's that is not in the history.
type Notice struct {
	Alert   *record.Alert `json:"alert,omitempty"`
	Refused event.ID      `json:"refused,omitzero"`
	Held    bool          `json:"held,omitempty"` // the write awaits review, so the notice cannot be acknowledged
	About   phrase.Phrase `json:"about"`
	Entity  event.Entity  `json:"entity"`
	Text    phrase.Phrase `json:"text"`
	Time    int64         `json:"time"`
}

// inbox puts conflicts and refusals before late arrivals, of which an outage leaves many. Then the newest comes first.
func (a *App) inbox() []Notice {
	notices := append(a.refusals(), a.lostWrites()...)
	a.board.eachAlert(func(entity event.Entity, alert record.Alert) {
		if alert.Kind == record.AlertUnit && slices.ContainsFunc(a.board.Lines[entity].patientChains(), a.files().Behind) {
			alert.Text += " " + bandsUnchecked
		}
		notices = append(notices, Notice{Alert: &alert, About: a.about(entity), Entity: alert.Entity, Text: alert.Text, Time: alert.Time})
	})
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

// eachAlert visits the alerts of the inbox. A unit that went to two patients is a hazard for each, and while the ward has
// one of those, the unit's own alert adds nothing.
func (b *board) eachAlert(visit func(event.Entity, record.Alert)) {
	hazards := map[string]bool{}
	for _, ofHazards := range []bool{true, false} {
		for entity, l := range b.Lines {
			for _, alert := range l.Alerts {
				if alert.Hazard == ofHazards && (ofHazards || !hazards[alert.ID]) {
					hazards[alert.ID] = ofHazards
					visit(entity, alert)
				}
			}
		}
	}
}

func (a *App) refusals() []Notice {
	notices := []Notice{}
	for _, w := range a.unsaved() {
		if w.Verdict == phone.Unopposed || w.Dismissed {
			continue
		}
		n, ok := a.noticeOf(w.ID)
		switch {
		case !ok:
			continue
		case w.Verdict == phone.Held:
			n.Text, n.Held = phrase.Say("refusal.held", "record", n.Text), true
		case w.Verdict == phone.Rejected:
			n.Text = phrase.Say("refusal.rejected", "record", n.Text)
		default:
			n.Text = phrase.Say("refusal.write", "record", n.Text, "reason", w.Reason)
		}
		n.About = a.about(n.Entity)
		notices = append(notices, n)
	}
	return notices
}

// noticeOf describes a write of the outbox. It reads each only once, since it may be a picture.
func (a *App) noticeOf(id event.ID) (_ Notice, ok bool) {
	if n, known := a.ownWrites.described[id]; known {
		return n, true
	}
	e, ok := a.ownWrite(id)
	if ok {
		what := clinic.Describe(record.NewRecord(&event.Entry{Event: e}))
		a.ownWrites.described[id] = Notice{Refused: id, Entity: e.Entities[0], Text: what, Time: e.Time}
	}
	return a.ownWrites.described[id], ok
}

func (a *App) lostWrites() (notices []Notice) {
	for _, id := range a.ownWrites.lost {
		w := a.files().Writes()[id]
		notices = append(notices, Notice{Refused: id, About: a.about(w.Entities[0]), Entity: w.Entities[0], Text: phrase.Say("refusal.lost"), Time: w.Time})
	}
	return notices
}

// dismiss takes a refused or lost write out of the inbox. A refused one stays on the phone until that retires.
func (a *App) dismiss(id event.ID) any {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { p.Dismiss(id) })
	if slices.Contains(a.ownWrites.lost, id) {
		a.files().WithdrawWrite(id)
		a.saving.unsaved = true
		a.followOutbox()
	}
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
