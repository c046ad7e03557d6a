package roster

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/model/event"
)

// An act replaces those on its subject that its server knew of. Two acts clash if they disagree and neither knew of the other.
// The later then stands, as it would have on one server. If the clocks cannot say which that is, the safer does. Either way
// the other is listed, until an operator dismisses it or decides the matter again.

// A word is what one act says of one subject.
type word struct {
	origin
	change  *Change
	carer   *Carer // whose PIN it gives
	value   string // two words agree if this is the same
	caution int    // the higher is the safer
	yields  bool   // it loses every clash
}

func wordOf(at event.Position, c *Change, value string, caution int) word {
	return word{origin: origin{record: at, asked: c.Asked}, change: c, value: value, caution: caution}
}

// follows reports whether a word comes after another, and so replaces it.
func (w word) follows(other word) bool {
	switch {
	case w.knew(other.origin) || other.knew(w.origin):
		return w.knew(other.origin)
	case w.yields != other.yields:
		return other.yields
	case w.laterThan(other.origin) || other.laterThan(w.origin):
		return w.laterThan(other.origin)
	case w.caution != other.caution:
		return w.caution > other.caution
	}
	return other.record.Before(w.record)
}

// opinions is all that acts have said.
type opinions struct {
	recordsOn map[subject]Vector // covers the records on each subject
	words     map[subject][]word // each in order, with the one in force last
	contested map[subject]bool   // some word on it did not know of another
	crossings map[subject][]crossing
}

func newOpinions() opinions {
	return opinions{recordsOn: map[subject]Vector{}, words: map[subject][]word{}, contested: map[subject]bool{}, crossings: map[subject][]crossing{}}
}

// say adds a word, and gives the one that is then in force.
func (o *opinions) say(s subject, w word) word {
	words := o.words[s]
	i := len(words)
	if i > 0 && !w.knew(words[i-1].origin) {
		o.contested[s] = true
	}
	for i > 0 && words[i-1].follows(w) {
		i--
	}
	o.words[s] = slices.Insert(words, i, w)
	inForce, _ := o.inForce(s)
	return inForce
}

func (o *opinions) inForce(s subject) (w word, said bool) {
	if words := o.words[s]; len(words) > 0 {
		return words[len(words)-1], true
	}
	return w, false
}

// A Clash is an act that is not in force, because of one whose server had not heard of it.
type Clash struct{ Lost, Kept Act }

// Clashes is those that await an operator, in order.
func (r *Roster) Clashes() (all []Clash) {
	byName := func(a, b subject) int {
		return cmp.Or(cmp.Compare(a.about, b.about), cmp.Compare(a.line, b.line), cmp.Compare(a.name, b.name))
	}
	for _, s := range slices.SortedFunc(maps.Keys(r.contested), byName) {
		all = append(all, r.crossed(s)...)
		if !r.matters(s) {
			continue
		}
		for lost, kept := range r.overruled(s) {
			if !r.dismissed.Has(lost.record) {
				all = append(all, Clash{Lost: lost.actOn(s), Kept: kept.actOn(s)})
			}
		}
	}
	slices.SortStableFunc(all, func(a, b Clash) int { return a.Lost.Record.Compare(b.Lost.Record) })
	return all
}

// overruled yields each word on a subject that no act has knowingly replaced, with the one that stands in its place.
func (r *Roster) overruled(s subject) func(yield func(lost, kept word) bool) {
	return func(yield func(lost, kept word) bool) {
		words := r.words[s]
		for i, lost := range words {
			later := words[i+1:]
			if s.about == aboutGaps {
				later = slices.DeleteFunc(slices.Clone(later), func(w word) bool { return !w.change.sharesGapWith(lost.change) })
			}
			if len(later) == 0 || later[len(later)-1].value == lost.value {
				continue
			}
			kept := later[len(later)-1]
			replaced := kept.knew(lost.origin) || slices.ContainsFunc(later, func(w word) bool { return w.knew(lost.origin) })
			if !replaced && !yield(lost, kept) {
				return
			}
		}
	}
}

// matters is false for a phone that is revoked, and for the PIN of a carer who is removed.
func (r *Roster) matters(s subject) bool {
	if s.about == aboutPIN {
		_, listed := r.carers[s.name]
		return listed
	}
	m, _ := r.Member(s.line)
	return !m.Revoked || m.Held
}

// actOn leaves out the other carers that the word's record names.
func (w word) actOn(s subject) Act {
	c := *w.change
	c.Carers = slices.DeleteFunc(slices.Clone(c.Carers), func(carer Carer) bool { return CarerKey(carer.Name) != s.name })
	c.Relisted = slices.DeleteFunc(slices.Clone(c.Relisted), func(name string) bool { return CarerKey(name) != s.name })
	return Act{Record: w.record, Change: c}
}
