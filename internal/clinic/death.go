package clinic

import (
	"cmp"
	"regexp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/drugs"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
)

// OutcomeDied is what a Summary's Discharged says of any death, however its record puts that.
const OutcomeDied = "died"

// The words for a death, and for where the dead are taken, as Fold gives them.
var (
	deathWords = []string{OutcomeDied, "dead", "death", "deceased", "expired", "decede", "decedee", "deces", "fallecido", "fallecida", "muerto", "muerta",
		"mort", "morte", "doa", words.Fold("متوفى"), words.Fold("متوفاة"), words.Fold("وفاة")}
	mortuaryWords = []string{"mortuar", "morgue", "مشرح"}
)

var (
	// denials take back the word for a death that they follow.
	denials = []string{"no", "n", "non", "false", "0", "لا", "?", "n/a", "ruled out", "excluded", "not confirmed", "unconfirmed"}
	// deadThings are what "dead" may be said of in a living patient.
	deadThings = strings.Fields("bowel gut intestine tissue skin muscle bone flap graft limb leg arm foot hand toe toes finger fingers space fetus foetus baby")
)

// sentenceEnd is a full stop before a space or between two words, and not one in 0.30 or n.o.s.
var sentenceEnd = regexp.MustCompile(`(\.) |\pL\pL(\.)\pL`)

// Died reports whether the record is of a death. Only correcting it undoes that.
func Died(r *record.Record) bool {
	return r.Kind == record.KindDischarge && saysDied(words.Fold(r.Field("outcome")))
}

// saysDied reports whether an outcome starts with a word for a death, and does not go on as "Deceased: no" or "Dead bowel" do.
func saysDied(outcome string) bool {
	first, rest, _ := strings.Cut(strings.TrimPrefix(outcome, "patient "), " ")
	if !slices.Contains(deathWords, strings.TrimRight(first, ".,:;")) {
		return false
	}
	next, _, _ := strings.Cut(rest, " ")
	if first == "dead" && slices.Contains(deadThings, strings.TrimRight(next, ".,:;")) {
		return false
	}
	if strings.HasSuffix(first, ".") {
		return true
	}
	onForm := strings.HasSuffix(first, ":") || strings.HasPrefix(rest, ":") // elsewhere "unknown" may be said of the cause
	if end := sentenceEnd.FindStringSubmatchIndex(rest); end != nil {
		rest = rest[:max(end[2], end[4])]
	}
	if end := strings.IndexAny(rest, ",;("); end >= 0 {
		rest = rest[:end]
	}
	answer := strings.Trim(rest, " :=-.")
	return !slices.Contains(denials, answer) && (!onForm || answer != "unknown")
}

// OutcomeOf is how a discharge says that a stay ended.
func OutcomeOf(r *record.Record) string {
	if Died(r) {
		return OutcomeDied
	}
	return cmp.Or(r.Field("outcome"), "discharged")
}

// afterDeath raises the last record that suggests that a dead patient is alive. Each ward that one names is told.
func afterDeath(in *record.Inbox, p person, sum *Summary) {
	w := p.passage()
	if w.death == nil {
		return
	}
	signs := w.openElsewhere()
	for _, r := range p.History {
		if r.Stands() && Site(in.Site).suggestsLife(r) && w.followsDeath(r) {
			signs = append(signs, r)
		}
	}
	if len(signs) == 0 {
		return
	}
	in.Raise(record.AlertDeath, "This patient is recorded as dead, and another record suggests that they are alive. If they are, correct the death",
		record.History{w.death, signs.Last()}, Describe)
	wards := signs.Of(record.KindRegister, record.KindMove).Values(func(r *record.Record) string { return r.Field("ward") })
	sum.Claimed = slices.DeleteFunc(wards, func(ward string) bool { return ward == "" })
}

// followsDeath is false of what the death's author had seen, which is often typed after the time that the death gives.
func (w *passage) followsDeath(r *record.Record) bool {
	at := r.CareTime()
	if r.NotBefore != 0 { // it was held back behind a discharge
		at = r.At()
	}
	return !r.DoneEarlier() && w.WroteAfter(r, w.death) || at > w.death.At() && !w.WroteAfter(w.death, r)
}

// openElsewhere gives the last change of each wristband that was merged with a dead patient's while its own stay lasted.
func (w *passage) openElsewhere() (open record.History) {
	met := map[string]bool{}
	for _, r := range slices.Backward(w.ordered) {
		if !met[r.Band()] && r.Kind != record.KindDischarge && !toMortuary(r) && !w.IsAbout(w.death, r.Band()) {
			open = append(open, r)
		}
		met[r.Band()] = true
	}
	return open
}

func (s Site) suggestsLife(r *record.Record) bool {
	switch r.Kind {
	case record.KindRegister:
		return arrives(r, false) && !toMortuary(r)
	case record.KindMove:
		return !toMortuary(r) && (s.Staffed == nil || r.Field("ward") == "" || s.Staffed(r.Field("ward")))
	case record.KindDischarge:
		return !Died(r)
	case record.KindTriage:
		return category(r) != "black"
	case record.KindVitals:
		return slices.ContainsFunc([]string{"pulse", "systolic", "resp"}, func(sign string) bool {
			n, _ := r.Number(sign)
			return n > 0
		})
	case record.KindOrder:
		return r.Field("stop") == ""
	case record.KindDose:
		return drugs.Given(r)
	}
	return r.Kind == record.KindTransfusion || r.Kind == record.KindSurgery && r.Field("addendum_to") == ""
}

func toMortuary(r *record.Record) bool {
	place := words.Fold(r.Field("ward") + " " + r.Field("bed"))
	return slices.ContainsFunc(mortuaryWords, func(word string) bool { return strings.Contains(place, word) })
}
