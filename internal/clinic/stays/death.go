package stays

import (
	"cmp"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/kinds"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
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

// firstSentence cuts text at a full stop before a space or between two words, and not at one in 0.30 or n.o.s.
func firstSentence(text string) string {
	runes := []rune(text)
	for i := 0; i+1 < len(runes); i++ {
		betweenWords := i >= 2 && unicode.IsLetter(runes[i-2]) && unicode.IsLetter(runes[i-1]) && unicode.IsLetter(runes[i+1])
		if runes[i] == '.' && (runes[i+1] == ' ' || betweenWords) {
			return string(runes[:i])
		}
	}
	return text
}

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
	rest = firstSentence(rest)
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
	if meant := event.PlainName(r.Field("outcome")); slices.Contains([]string{"home", "transferred", "left"}, meant) {
		return meant
	}
	return cmp.Or(r.Field("outcome"), "discharged")
}

// RaiseSignsOfLife raises the last record that suggests that a dead patient is alive. Each ward that one names is told.
func (c *Chart) RaiseSignsOfLife(in *record.Inbox, w *Whereabouts, say record.Describer) {
	if c.Death == nil {
		return
	}
	signs := c.openElsewhere()
	for _, r := range c.history {
		if !r.Stands() || !c.followsDeath(r) || !SuggestsLife(in.Site, r) {
			continue
		}
		if paperwork := c.names.named(r) != nil && c.knew(r, c.Death) && r.Kind != record.KindDischarge; !paperwork {
			signs = append(signs, r)
		}
	}
	if len(signs) == 0 {
		return
	}
	in.Raise(record.AlertDeath, phrase.Say("alert.death"),
		record.History{c.Death, slices.MaxFunc(signs, record.ByTimeOfCare)}, say)
	for _, r := range signs.Of(record.KindRegister, record.KindMove) {
		w.claim(Place{Ward: r.Field("ward")})
	}
}

// followsDeath is false of what the death's author had seen, which is often typed after the time that the death gives.
func (c *Chart) followsDeath(r *record.Record) bool {
	if c.Death == nil || r == c.Death {
		return false
	}
	return !r.DoneEarlier() && c.WroteAfter(r, c.Death) || r.CareTime() > c.Death.At() && !c.WroteAfter(c.Death, r)
}

// openElsewhere gives the last arrival or move of each wristband that was merged with a dead patient's while it was in care.
func (c *Chart) openElsewhere() (open record.History) {
	met := map[string]bool{}
	for _, r := range slices.Backward(c.InCareOrder(c.history.Of(record.KindRegister, record.KindMove, record.KindDischarge))) {
		if !met[r.Band()] && r.Kind != record.KindDischarge && !toMortuary(r) && !c.IsAbout(c.Death, r.Band()) {
			open = append(open, r)
		}
		met[r.Band()] = true
	}
	return open
}

// SuggestsLife reports whether a record would not be written of a patient who has died.
func SuggestsLife(s record.Site, r *record.Record) bool {
	switch r.Kind {
	case record.KindRegister:
		return (r.Admits() || r.Field("ward") != "" || r.Field("stay") == New) && !toMortuary(r)
	case record.KindMove:
		return !toMortuary(r) && (s.Staffed == nil || r.Field("ward") == "" || s.Staffed(r.Field("ward")))
	case record.KindDischarge:
		return !Died(r)
	case record.KindTriage:
		return Category(r) != "black"
	case record.KindVitals:
		return slices.ContainsFunc([]string{"pulse", "systolic", "resp"}, func(sign string) bool {
			n, _ := record.SignOf(sign).In(r)
			return n > 0
		})
	case record.KindOrder:
		return r.Field("stop") == ""
	case record.KindDose:
		return showsPresence(r)
	}
	return r.Kind == record.KindTransfusion || r.Descriptor().Is(kinds.Presence) && !r.IsAddendum()
}

func toMortuary(r *record.Record) bool {
	place := words.Fold(r.Field("ward") + " " + r.Field("bed"))
	return slices.ContainsFunc(mortuaryWords, func(word string) bool { return strings.Contains(place, word) })
}
