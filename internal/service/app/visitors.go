package app

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// This file says which phones of other wards matter to a patient while there is no server. For as long as an unseen dose
// matters, each must be heard, as the ward's own must. After that, one that had opened the chart leaves in doubt only
// the orders that have had no dose since, as it would with a server.

// visitorsOf gives the phones, of any ward, that have lately recorded care of a patient on the board, or opened their chart.
func (a *App) visitorsOf(chains []event.Entity) (phones []event.PhoneID) {
	siteNow := a.siteNow()
	for _, chain := range chains {
		if p := a.board.Lines[chain].Patient; p != nil {
			for phone := range p.Attendants.Phones {
				if p.Attendants.AttendedBy(phone, siteNow) {
					phones = append(phones, phone)
				}
			}
		}
	}
	for _, s := range a.openersOf(chains) {
		if !longGone(s) {
			phones = append(phones, s.Phone)
		}
	}
	return phones
}

func longGone(s silence.Silence) bool { return s.Until-s.Knew >= record.DoseMatters.Milliseconds() }

func (a *App) openersOf(chains []event.Entity) (found []silence.Silence) {
	doses := map[uint32]bool{}
	for _, chain := range chains {
		doses[uint32(topics.Doses(chain))] = true
	}
	for _, s := range a.openers() {
		if s.Opened.HasAny(func(chart uint32) bool { return doses[chart] }) {
			found = append(found, s)
		}
	}
	return found
}

// openers gives the phones that had charts of other wards open when they were last heard, as if each were silent since.
func (a *App) openers() (all []silence.Silence) {
	siteNow, assured := a.siteNow(), a.assurance(a.host.Status()).Term
	a.host.Do(func(p *phone.Phone, now clock.Now) {
		add := func(id event.PhoneID, opened silence.Opened, knew int64) {
			if m, ok := p.Roster().Member(id); ok && m.Role.Writes() && !m.Revoked && !a.outOfUse(m) {
				all = append(all, silence.Silence{Phone: id, Ward: m.Ward, Opened: opened, Knew: knew, Until: siteNow})
			}
		}
		view := p.Mesh().ViewAt(now)
		for _, v := range view.Visitors() {
			add(v.Phone, v.Opened, siteNow-v.Ago.Milliseconds())
		}
		for _, list := range view.ListedVisitors() {
			if list.Term < assured { // a later term's silences allow for every phone that it has not heard
				continue
			}
			for _, v := range list.Phones {
				if heard, ok := view.Heard(v.Phone); !ok || siteNow-heard.Ago.Milliseconds() <= list.At {
					add(v.Phone, v.Opened, v.Knew)
				}
			}
		}
	})
	return all
}
