package app

import (
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// losses is which charts the server has spoken of since it may have learnt more about what is written off. Only a server
// knows whose entries those were, so until it has spoken the fold doubts every order from before them.
type losses struct {
	since    lossBasis
	answered map[event.Entity]bool
	returned event.Position // of the last entry that was filed, of those imported over a lost page
}

type lossBasis struct {
	term     event.Term
	standing string
	board    event.Hash // which changes at a write-off
	returned event.Position
	former   string // the roster's AfterFormerGaps, or empty if no import has gaps
}

func (l *losses) noteAnswer(entity event.Entity) {
	if l.answered != nil {
		l.answered[entity] = true
	}
}

func (l *losses) noteEntry(e *event.Entry) {
	if _, imported := e.Former(); imported && l.returned.Before(e.Position) {
		l.returned = e.Position
	}
}

func (a *App) noticeLosses(engine phone.Status) {
	basis := lossBasis{term: engine.Term, standing: engine.Standing, board: a.board.Basis, returned: a.behind.losses.returned}
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		if after := p.Roster().AfterFormerGaps(); len(after) > 0 {
			basis.former = string(after.Append(nil))
		}
	})
	if basis != a.behind.losses.since {
		a.behind.losses = losses{since: basis, answered: map[event.Entity]bool{}, returned: basis.returned}
		if len(a.writtenOff()) > 0 || len(a.inDoubtOfLoss()) > 0 {
			a.behind.listChanged()
		}
	}
}

// inDoubtOfLoss gives the board's chains whose orders the server's word might make due again or, while the site has gaps, put in doubt.
func (a *App) inDoubtOfLoss() (chains []event.Entity) {
	anyGaps := a.behind.losses.since.standing == gaps || a.behind.losses.since.former != ""
	for _, l := range a.board.Lines {
		dueAmidGaps := anyGaps && l.Patient != nil && len(l.Patient.Due) > 0
		if dueAmidGaps || slices.ContainsFunc(l.Alerts, func(alert record.Alert) bool { return alert.Kind == record.AlertLost }) {
			chains = append(chains, l.chains()...)
		}
	}
	return slices.DeleteFunc(chains, func(chain event.Entity) bool { return a.behind.losses.answered[chain] })
}

// lacksImported reports whether a chart may lack a record that no import has brought.
func (a *App) lacksImported(entity event.Entity) bool {
	var gaps bool
	a.host.Do(func(p *phone.Phone, _ clock.Now) { gaps = len(p.Roster().AfterFormerGaps()) > 0 })
	if said := a.answers[entity]; gaps && said != nil && said.standing != "" {
		return said.mayLack
	}
	imported := func(e event.Entry) bool { return len(e.FormerPositions()) > 0 }
	return gaps && (len(a.files().Skipped(entity)) > 0 || slices.ContainsFunc(a.files().History(entity), imported))
}

func (a *App) unendedImports() (unended roster.Unended) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { unended = p.Roster().Unended() })
	return unended
}
