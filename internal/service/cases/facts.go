package cases

import (
	"crypto/sha256"
	"fmt"
	"strconv"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A fact is something that a fold can ask of the site, other than a chart. It is one of these letters, and then whom or
// what it is about. A new phone changes no fact that any fold has asked for, so it makes no summary stale.
type fact string

const (
	factAuthor  = 'a' // a phone's name, and which of its events came after its revocation
	factPhone   = 'p' // its ward, whether it was copied, and which of its events are held back
	factUnheard = 'u' // what a term's server had not heard of
	factHolding = 'h' // which entries it began with
	factStaffed = 's' // whether a ward has a phone
	factCare    = 'c' // the tables of drugs, and what may be missing from the site
)

func factAbout(kind byte, number uint64) fact {
	return fact(strconv.AppendUint([]byte{kind}, number, 36))
}

// lasting reports whether a fact seldom changes, and can matter to a patient who left long ago.
func (f fact) lasting() bool { return f[0] != factStaffed && f[0] != factCare }

// answer gives a text that changes whenever a fact does.
func (m *moment) answer(question fact) string {
	site, subject := m.site, string(question[1:])
	number, _ := strconv.ParseUint(subject, 36, 64) // the facts that have no number do not use it
	author := event.ID{Phone: event.PhoneID(number)}
	switch question[0] {
	case factAuthor:
		return fmt.Sprintln(site.Author(author), m.Intruded(author.Phone))
	case factPhone:
		return fmt.Sprintln(site.Ward(author), site.Copied(author.Phone), m.heldBack[author.Phone])
	case factUnheard:
		return fmt.Sprint(site.Unheard(event.Term(number)))
	case factHolding:
		return fmt.Sprint(site.Holdings(event.Term(number)))
	case factStaffed:
		return fmt.Sprint(site.Staffed(subject))
	}
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q %q %q %v %s", site.Drugs, site.DrugClasses, site.Scores, site.Doubt, m.Losses())))
}

// questions are the facts that one fold has asked for.
type questions map[fact]bool

// notedIn gives a site that notes each fact that it is asked for. Those of phones are noted as their records are read.
func (q questions) notedIn(site clinic.Site) clinic.Site {
	noting := site
	noting.Author = func(id event.ID) string {
		q[factAbout(factAuthor, uint64(id.Phone))] = true
		return site.Author(id)
	}
	noting.Unheard = func(term event.Term) []event.Unheard {
		q[factAbout(factUnheard, uint64(term))] = true
		return site.Unheard(term)
	}
	noting.Holdings = func(term event.Term) roster.Holding {
		q[factAbout(factHolding, uint64(term))] = true
		return site.Holdings(term)
	}
	if site.Staffed != nil {
		q[fact(factCare)] = true
		noting.Staffed = func(ward string) bool {
			q[fact(factStaffed)+fact(ward)] = true
			return site.Staffed(ward)
		}
	}
	return noting
}

// readNotingPhones reads a chain, and notes the phone of each entry, even of those that the thinner drops.
func (q questions) readNotingPhones(read event.ChartReader, chain event.Entity, thin event.Thinner) ([]event.Entry, error) {
	phones := map[event.PhoneID]bool{}
	kept := 0
	entries, err := read(chain, func(entries []event.Entry) []event.Entry {
		for i := kept; i < len(entries); i++ {
			phones[entries[i].ID.Phone] = true
		}
		if thin != nil {
			entries = thin(entries)
		}
		kept = len(entries)
		return entries
	})
	for phone := range phones {
		q[factAbout(factPhone, uint64(phone))] = true
	}
	return entries, err
}
