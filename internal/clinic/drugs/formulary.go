package drugs

import (
	"cmp"
	_ "embed" // for the formulary
	"math"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

//go:embed formulary.txt
var formulary string

// lightest is the weight in kg from which a patient is held only to the formulary's amounts for an adult.
const lightest = 40

// A ceiling is the amount of a drug above which a form asks whether it was meant.
type ceiling struct {
	limit
	hourly bool // it is for an infusion's rate
	rough  bool // it depends on a strength that is not known, so an amount below it has not been checked
}

// anyTablets is the ceiling of a drug whose line has amounts, and none in tablets.
const anyTablets = "~5 tablets"

// addFormularyDrug reads a line such as "morphine: oramorph | 15 mg IV | 0.3 mg/kg | 9 mg/h".
func (t *Table) addFormularyDrug(line string) error {
	columns := strings.Split(line, "|")
	if err := t.addDrug(columns[0]); err != nil {
		return err
	}
	title, _ := titleAndList(columns[0])
	key := spellingKey(title)
	if len(columns) > 1 && !strings.Contains(line, " tablets") {
		columns = append(columns, anyTablets)
	}
	for _, column := range columns[1:] {
		written, rough := strings.CutPrefix(strings.TrimSpace(column), "~")
		if hours, err := strconv.ParseFloat(strings.Trim(written, "qh"), 64); err == nil {
			t.intervals[key] = hours
			continue
		}
		inAnHour, hourly := cutPer(written, wordsForAnHour)
		l, err := parseLimit(inAnHour)
		if err != nil {
			return err
		}
		l.source = phrase.Label("limit.usual", written)
		t.ceilings[key] = append(t.ceilings[key], ceiling{l, hourly, rough})
	}
	return nil
}

// cutManner parts an amount from any words after it that say how it is given, as in "10 mg IV slowly".
func cutManner(written string) (plain, manner string) {
	all := strings.Fields(written)
	end := len(all)
	for ; end > 1; end-- {
		last := strings.ToLower(all[end-1])
		if route, _ := parseRoute(last); route == "" && !slices.Contains([]string{"slow", "slowly", "push", "bolus", "stat"}, last) {
			break
		}
	}
	return strings.Join(all[:end], " "), strings.Join(all[end:], " ")
}

// cutPer gives the amount of a rate such as "2 mg/h", if it ends in one of some words. Any other text comes back as it is.
func cutPer(written string, times []string) (each string, found bool) {
	rate := spacedSlash.Replace(written)
	if i := strings.LastIndexByte(rate, '/'); i > 0 && slices.Contains(times, singular(rate[i+1:])) {
		return rate[:i], true
	}
	return written, false
}

// ceilingsOf gives the formulary's amounts for a name that is of one drug. If its route is not known, they all hold.
func (t *Table) ceilingsOf(drug *name, route string, hourly bool) (all []ceiling) {
	if len(drug.measured()) != 1 {
		return nil
	}
	if route == "" {
		route, _ = parseRoute(drug.written)
	}
	for _, key := range drug.counted {
		var limits []limit
		for _, c := range t.ceilings[key] {
			limits = append(limits, c.limit)
		}
		for _, c := range t.ceilings[key] {
			if c.hourly == hourly && c.holdsBy(route, limits) {
				all = append(all, c)
			}
		}
	}
	return all
}

// charges gives the mEq in one mmol of each salt that the formulary has in mmol.
var charges = map[string]float64{spellingKey("potassium chloride"): 1, spellingKey("sodium bicarbonate"): 1, spellingKey("magnesium sulfate"): 2}

// inMmol converts an amount of a salt in mEq. Any other comes back as it is.
func inMmol(a amount, drug *name) amount {
	if per, isMeq := strings.CutPrefix(a.unit, "meq"); isMeq && charges[drug.counted[0]] > 0 {
		return amount{a.value / charges[drug.counted[0]], "mmol" + per}
	}
	return a
}

// likeTablets is the other things that are counted out, in the singular. They are not units, since a site's stored table
// may have a number and one of these words in a drug's name.
var likeTablets = strings.Fields("capsule cap pill comprimé gélule cp comprimido cápsula pastilla قرص أقراص حبة حبات таб таблетка таблетки таблеток")

// inTablets converts a number of capsules or the like. Any other amount comes back as it is.
func inTablets(a amount) amount {
	if slices.Contains(likeTablets, a.unit) {
		a.unit = "tablets"
	}
	return a
}

// amountInName gives all from the first number on of a name such as "morphine 10 mg IV", if that is of one drug.
func amountInName(drug *name) string {
	plain := words.PlainDigits(drug.written)
	if i := strings.IndexAny(plain, words.Digits); i > 0 && plain[i-1] == ' ' && len(drug.drugs) == 1 {
		return plain[i:]
	}
	return ""
}

// tooOften asks about an order whose interval is shorter than the formulary's.
func (t *Table) tooOften(o *order) finding.Finding {
	every := cmp.Or(o.EveryH, o.MinEveryH)
	for _, key := range o.name.counted {
		if least := t.intervals[key]; every > 0 && every < least {
			text := phrase.Say("limit.tooOften", "every", hoursInWords(every), "least", hoursInWords(least))
			return finding.Question(text).Because(amount{every, "h"}.String())
		}
	}
	return finding.Finding{}
}

// unusualDay asks about a schedule whose total in 24 hours is above the formulary's.
func (t *Table) unusualDay(o *order, kg float64) finding.Finding {
	if o.Shape != Scheduled {
		return finding.Finding{}
	}
	plain, _ := cutManner(cmp.Or(o.Dose, amountInName(o.name)))
	total := mostOf(plain, kg)
	total.value *= math.Ceil(24 / o.EveryH)
	for _, c := range t.ceilingsOf(o.name, o.Route, false) {
		if most, named := c.forWeight(kg); c.daily && (!c.perKg || kg > 0 && kg < lightest) && total.exceeds(most) {
			return finding.Question(phrase.Say("limit.overDaily", "amount", total, "limit", named)).Because(total.String())
		}
	}
	return finding.Finding{}
}

// unusual asks about an amount that is above the formulary's, or notes that it could not be compared with those.
// The amount is one dose's, or an infusion's rate. The order may be nil.
func (t *Table) unusual(drug *name, route, written string, o *order, who Patient) finding.Finding {
	infused := o != nil && o.Shape == Infusion
	inName := written == "" && !infused
	if inName {
		written = amountInName(drug)
	}
	read := func(written string) amount {
		if infused {
			return inTablets(inMmol(inAnHour(written, who.Kg), drug))
		}
		written, _ = cutManner(written)
		if _, hourly := cutPer(written, wordsForAnHour); !hourly {
			return inTablets(inMmol(mostOf(written, who.Kg), drug))
		}
		return amount{}
	}
	if _, manner := cutManner(written); route == "" {
		route, _ = parseRoute(manner)
	}
	given, ordered := read(written), amount{}
	if o != nil {
		ordered = read(o.amount(o.Dose, o.Rate))
	}
	var compared bool
	leastOnly := given.unit == "" && !infused
	if leastOnly {
		plain, _ := cutManner(written)
		given = product(plain)
	}
	var needsWeight phrase.Phrase
	for _, c := range t.ceilingsOf(drug, route, infused) {
		if c.daily {
			continue
		}
		most, named := c.forWeight(who.Kg)
		if each, byWeight := strings.CutSuffix(given.unit, "/kg"); byWeight && c.perKg { // two amounts for each kg need no weight
			size := units[singular(each)]
			if one := (amount{given.value * size.value, size.unit}); one.exceeds(c.most) {
				return finding.Question(phrase.Say("limit.unusual", "amount", written, "limit", c.source)).Because(answeredFor(given, ordered).String())
			} else if one.comparableTo(c.most) {
				compared = true
			}
		}
		switch {
		case !given.comparableTo(most) || c.perKg && who.Kg >= lightest:
		case c.perKg && who.Kg <= 0:
			needsWeight = cmp.Or(needsWeight, phrase.When(who.Child, phrase.Say("limit.noWeight", "limit", c.source)))
		case given.exceeds(most):
			text := phrase.Say("limit.unusual", "amount", written, "limit", named)
			return finding.Question(text).Because(answeredFor(given, ordered).String())
		default:
			compared = compared || !c.rough && !leastOnly
		}
	}
	if compared || inName || written == "" {
		return finding.Note(needsWeight)
	}
	return finding.Note(phrase.Say("limit.unchecked"))
}
