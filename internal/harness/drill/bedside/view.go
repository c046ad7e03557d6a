package bedside

import (
	"fmt"
	"slices"

	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/model/event"
)

// A view is what the screens should have at one moment. Several goroutines may use it, each for phones of its own.
type view struct {
	*Watch
	t       float64
	inCare  map[string][]logbook.Patient // by ward
	unheard map[string]bool              // the wards that have a phone which is not heard
	silent  []int                        // those phones
}

// survey finds which phones are open, and who is in care.
func (w *Watch) survey(t float64) *view {
	v := &view{Watch: w, t: t, inCare: w.Book.InCareByWard(), unheard: map[string]bool{}}
	for _, p := range w.phones {
		if p.screen = p.Screen(); p.screen == nil {
			p.heardAt, p.read, p.owed = logbook.Never, nil, nil
		} else {
			p.heardAt = min(p.heardAt, t+LagS)
		}
		if t < p.heardAt && p.Enrolled() {
			v.unheard[p.Ward()] = true
			v.silent = append(v.silent, p.n)
		}
	}
	return v
}

// heard reports whether a phone has been open and in reach for long enough. The staff of a grown history have all
// retired, so nobody waits for them.
func (v *view) heard(phone int) bool { return phone >= len(v.phones) || v.t >= v.phones[phone].heardAt }

// A fault is what is wrong with one phone's screens. The zero value is none.
type fault struct{ sort, detail string }

// fault says what is wrong with a phone's screens, or nothing if they are right. It is grave unless they are only
// behind, by less than SlackS.
func (v *view) fault(p *watched, audit bool) (_ fault, grave bool) {
	board := p.screen.Patients()
	if audit || p.read != p.screen {
		v.readCharts(p, board)
	}
	p.owed = slices.DeleteFunc(p.owed, func(care logbook.Care) bool { return p.FiledSince(care.ID, p.readAt) })
	if late := v.behind(p, board, v.t-SlackS); late.sort != "" {
		return late, true
	}
	patients := v.inCare[p.Ward()]
	for range min(doubtsAsked, len(patients)) {
		patient := patients[p.turn%len(patients)].Entity
		if !v.mayBeDoubted(p.Ward(), patient) {
			if why := p.screen.Doubts(patient); why != "" {
				return fault{why, "doubts the doses of " + patient.Key}, true // and is asked of them first next time
			}
		}
		p.turn++
	}
	return v.behind(p, board, v.t-LagS), false
}

// behind names a record or a patient from before some time that a phone lacks, or nothing if there is none.
func (v *view) behind(p *watched, board map[event.Entity]bool, before float64) fault {
	if care, lacks := v.firstLacking(p, board, before); lacks {
		return fault{"lacks a record", fmt.Sprintf("lacks a record of %s from %.1f s ago", care.Patient.Key, v.t-care.Due)}
	}
	for _, patient := range v.inCare[p.Ward()] {
		if !board[patient.Entity] && patient.Since < before && v.hasCome(patient) {
			return fault{"lacks a patient", "does not list " + patient.Entity.Key}
		}
	}
	return fault{}
}

// readCharts works out what a phone is owed from its charts themselves.
func (v *view) readCharts(p *watched, board map[event.Entity]bool) {
	// Whatever the app files from now on counts too, so a record cannot slip between the reading and the noting.
	p.read, p.readAt, p.owed = p.screen, v.t, nil
	patients := map[event.Entity]bool{}
	for patient := range board {
		patients[patient] = true
	}
	for _, patient := range v.inCare[p.Ward()] {
		patients[patient.Entity] = true
	}
	for patient := range patients {
		c := v.charts[patient]
		if c == nil {
			continue
		}
		has := p.screen.Records(patient)
		for _, care := range c.care {
			if !has[care.ID] {
				p.owed = append(p.owed, care)
			}
		}
	}
}

// firstLacking finds a record that the phone is owed, needs, and could have had. It forgets those that it no longer needs.
func (v *view) firstLacking(p *watched, board map[event.Entity]bool, before float64) (logbook.Care, bool) {
	for i := 0; i < len(p.owed); {
		care := p.owed[i]
		patient := v.Book.Patient(care.Patient)
		switch {
		case patient.Ward != p.Ward(), patient.Discharged && (care.ID != patient.Changed || !board[care.Patient]):
		case care.Due >= before || !v.canCome(care.ID, care.Phone):
			i++
			continue
		case !p.screen.Records(care.Patient)[care.ID]: // it may have been filed before its chart was last read
			return care, true
		}
		p.owed[i] = p.owed[len(p.owed)-1]
		p.owed = p.owed[:len(p.owed)-1]
	}
	return logbook.Care{}, false
}

// canCome reports whether a write has left its phone, or could have.
func (v *view) canCome(id event.ID, author int) bool {
	w, _ := v.Book.Find(id)
	return !w.SetAside && (w.Due < v.T || min(w.Copied, w.Stamped) != logbook.Never || v.heard(author))
}

// hasCome reports whether the record that put a patient on their ward is old enough, and can be had.
func (v *view) hasCome(patient logbook.Patient) bool {
	c := v.charts[patient.Entity]
	if c == nil {
		return false
	}
	i := slices.IndexFunc(c.care, func(care logbook.Care) bool { return care.ID == patient.Changed })
	return i >= 0 && v.canCome(patient.Changed, c.care[i].Phone)
}

// mayBeDoubted reports whether the drill's own record gives a reason to doubt a patient's doses.
func (v *view) mayBeDoubted(ward string, patient event.Entity) bool {
	c := v.charts[patient]
	if v.Holes || v.unheard[ward] || c == nil { // the last has only just come
		return true
	}
	for author := range c.authors {
		if !v.heard(author) {
			return true
		}
	}
	return slices.ContainsFunc(v.silent, func(phone int) bool {
		at, attended := v.attended[logbook.Attendance{Phone: phone, Patient: patient}]
		return attended && v.wrote[phone]-at < attendsForS
	})
}
