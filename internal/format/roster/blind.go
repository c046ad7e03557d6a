package roster

import (
	"cmp"
	"slices"

	"lifeboat/internal/model/event"
)

// A BlindSpell is one in which saved writes may have been lost with no trace: enough phones to have had every copy
// were written off, or revoked, before any server had heard them.
type BlindSpell struct {
	Before event.Term `cbor:"1,keyasint"` // the term whose opening ended it
	Until  int64      `cbor:"2,keyasint"` // when that was, in Unix milliseconds
	Phones int        `cbor:"3,keyasint"` // how many were given up
}

// BlindSpells is in order of term. It has those of the sites that this one has imported.
func (r *Roster) BlindSpells() (spells []BlindSpell) {
	for _, spell := range r.losses.spells {
		givenUp := r.countPhonesOf(spell.Unheard, func(m Member) bool { return (m.WrittenOff || m.Revoked) && !m.Retired })
		if givenUp >= event.SafeCopies {
			spells = append(spells, BlindSpell{Before: spell.Before, Until: r.OpenedBy(spell.Before), Phones: givenUp})
		}
	}
	for _, record := range r.allImports().records {
		spells = append(spells, record.BlindSpells...)
	}
	slices.SortStableFunc(spells, func(a, b BlindSpell) int { return cmp.Compare(a.Before, b.Before) })
	return slices.CompactFunc(spells, func(a, b BlindSpell) bool { return a.Before == b.Before })
}

// AwaitsSeveral reports whether enough phones to save a write have yet to report since some takeover, and are not given up.
// They may be working with another server.
func (r *Roster) AwaitsSeveral() bool {
	return slices.ContainsFunc(r.losses.spells, func(spell Blind) bool {
		return r.countPhonesOf(spell.Unheard, func(m Member) bool { return !m.WrittenOff && !m.Revoked }) >= event.SafeCopies
	})
}

// countPhonesOf counts the lines that pass a test once for each enrolment, since a clone adds no copy.
func (r *Roster) countPhonesOf(lines []event.PhoneID, test func(Member) bool) int {
	phones := map[event.PhoneID]bool{}
	for _, line := range lines {
		if m, listed := r.Member(line); listed && test(m) {
			phones[m.Phone] = true
		}
	}
	return len(phones)
}

// Unreported gives each spell that has a record, with the lines that no server has heard since. It is not to be changed.
func (r *Roster) Unreported() []Blind { return r.losses.spells }

// OpenedBy is a time by which a term had been opened, in Unix milliseconds. It is zero if the roster lacks the term.
func (r *Roster) OpenedBy(term event.Term) int64 {
	log := r.logs[term]
	if log == nil {
		return 0
	}
	return decode(log.records[0]).Open.Time*1000 + 999
}

// Takeover is the term in which the server of some term last took over from another, or zero if it is the site's first.
func (r *Roster) Takeover(term event.Term) event.Term {
	i, found := slices.BinarySearch(r.terms, term)
	for ; found && i > 0; i-- {
		if r.logs[r.terms[i-1]].server != r.logs[term].server {
			return r.terms[i]
		}
	}
	return 0
}

// CouldKeep is the lines that a server could have been sending copies to, just before a term was opened.
func (r *Roster) CouldKeep(before event.Term) (lines []event.PhoneID) {
	for _, m := range r.members {
		gone := m.WrittenOff && r.losses.goneIn[m.Line] < before || m.Revoked && m.RevokedIn < before
		if m.Record.Term < before && !gone && !m.Retired {
			lines = append(lines, m.Line)
		}
	}
	return lines
}
