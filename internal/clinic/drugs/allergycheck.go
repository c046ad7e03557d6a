package drugs

import (
	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// This file has the part of a form's check that is about allergies and names.

// checkAllergy weighs an allergy that is about to be recorded.
func (l *List) checkAllergy(a Allergy) (found finding.List) {
	if a.IsDenial() || a.IsUnasked() {
		for _, held := range record.Head(l.allergies, 1) {
			found = append(found, finding.Question(phrase.Say("warning.allergyStays", "substance", held.inWords())))
		}
		return found
	}
	substance := l.table.name(a.Substance)
	for _, o := range l.orders {
		if _, harmful := harms(o.name, substance); harmful && o.Open() {
			found = append(found, finding.Question(phrase.Say("warning.orderForAllergen", "drug", o.Drug)))
		}
	}
	if listed, meant := l.table.Allergen(a.Substance); !listed && (a.Category != NoDrug || len(meant) > 0) {
		found = append(found, finding.Question(phrase.Join(" ", phrase.Label("warning.unlistedAllergen", a.Substance), didYouMean(substance))))
	}
	return found
}

func didYouMean(n *name) phrase.Phrase {
	const mostOffered = 3
	return phrase.Label("warning.didYouMean", phrase.List(phrase.Or, record.Head(n.slips, mostOffered)))
}

// checkDrug has a danger for each allergy that a drug matches, and asks about whatever kept it from being checked. Each of
// those questions is asked once on a chart. The order is the one that a dose is under, or nil.
func (l *List) checkDrug(drug string, o *order) (found finding.List) {
	name := l.drug(drug)
	answers := finding.AnswersIn(l.chart.History.Of(record.KindOrder, record.KindDose)...)
	var questions finding.List
	var unchecked []string // the allergies that it could not be checked against, since its class is not known
	for _, a := range l.allergies {
		switch class, harmful := harms(name, a.name); {
		case harmful:
			found = append(found, l.clash(a, drug, class, o))
		case !l.table.classed(name) && !name.identified(), !l.table.classed(name) && a.name.namesKnownDrug():
			unchecked = append(unchecked, a.ID.String())
		case a.Category != NoDrug && !l.table.canCheck(a.Substance, name) && !answers.Ticked(NoDrug, finding.Cause(a.cause())):
			text := phrase.Say("warning.unrecognisedAllergy", "substance", a.Substance, "drug", drug)
			question := finding.Question(text).Because(a.cause(), name.cause())
			if a.name.meant == nil && !a.name.namesKnownDrug() {
				question.Option = NoDrug
			}
			questions = append(questions, question)
		}
	}
	var unknown phrase.Phrase
	switch {
	case len(unchecked) > 0 && name.identified():
		unknown = phrase.Say("warning.unclassed", "drug", drug)
	case len(unchecked) > 0:
		unknown = phrase.Join(" ", phrase.Say("warning.unrecognised", "drug", drug), didYouMean(name))
	case l.table.classed(name) && name.meant == nil && !l.table.HasMaximums(): // nothing is lost by not knowing which of its class it is
	case drug != "" && !name.identified() && o == nil:
		unknown = phrase.Join(" ", phrase.Say("warning.unknownDrug", "drug", drug), didYouMean(name))
	}
	questions = append(questions, finding.Question(unknown).Because(append([]string{name.cause()}, unchecked...)...))
	return append(found, answers.Settle(questions...)...)
}

// cause stands for a name in a finding's cause.
func (n *name) cause() string {
	const longest = 40
	return string(record.Head([]rune(n.key), longest))
}

// cause tells an allergy from the others, even those that one registration lists with it.
func (a allergy) cause() string { return a.ID.String() + " " + a.name.cause() }

// danger is that of giving a drug that the allergy matches.
func (a allergy) danger() finding.Finding {
	substance := phrase.Join(" ", a.inWords(), phrase.Bracketed(a.Reaction))
	return finding.Danger(phrase.Say("warning.allergic", "substance", substance)).Because(a.ID.String())
}

// clash gives that danger, or a note if somebody has decided to go on with the order despite it.
func (l *List) clash(a allergy, drug, class string, o *order) finding.Finding {
	f := a.danger()
	f = f.Worded(phrase.Join(" ", f.Text,
		phrase.When(class != "", phrase.Say("warning.sameClass", "drug", words.Capital(drug), "class", phrase.Term("class", class)))))
	if o == nil || !o.Open() || o.drugKey != l.drug(drug).key {
		return f
	}
	if decision := l.chart.History.Decision(record.AlertID(record.AlertAllergy, record.History{a.record, o.record})); decision != nil {
		return f.Decided(decision)
	}
	return o.answers().Settle(f)[0]
}

// answers gives those that cover an order's doses: its own, and those of the doses of its drug that name it.
func (o *order) answers() finding.Answers {
	if o == nil {
		return nil
	}
	records := record.History{o.record}
	for _, d := range o.doses {
		if d.named && d.name.key == o.drugKey {
			records = append(records, d.record)
		}
	}
	return finding.AnswersIn(records...)
}
