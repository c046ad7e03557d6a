package drugs

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"lifeboat/internal/clinic/finding"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

// A limit is a maximum dose.
type limit struct {
	most         amount
	perKg, daily bool
	route        string        // empty for any
	source       phrase.Phrase // whose maximum it is, and how it was written
	row          string        // the drug as the site's table names it
	manner       manner        // what that name says of how it is given
}

// parseLimit reads one of a site's maximums, such as "10 mg", "0.2 mg/kg IV" or "4 g/day".
func parseLimit(written string) (limit, error) {
	l := limit{source: phrase.Label("limit.site", written)}
	rest := spacedSlash.Replace(strings.Join(strings.Fields(strings.ToLower(written)), " "))
	if i := strings.LastIndexByte(rest, ' '); i > 0 && routeCodes[rest[i+1:]] != "" {
		l.route, rest = routeCodes[rest[i+1:]], strings.TrimSpace(rest[:i])
	}
	if i := strings.LastIndexByte(rest, '/'); i > 0 && slices.Contains(wordsForADay, strings.ReplaceAll(words.Fold(rest[i+1:]), " ", "")) {
		rest, l.daily = rest[:i], true
	}
	rest, l.perKg = strings.CutSuffix(rest, "/kg")
	if doubt := words.Ambiguity(rest); doubt != "" {
		return l, phrase.Error("number.chooseOne", "doubt", doubt)
	}
	if l.most = parseAmount(rest); l.most.value <= 0 || units[singular(l.most.unit)] == (amount{}) {
		return l, fmt.Errorf("“%s” is not a maximum, such as “10 mg”, “0.2 mg/kg”, “4 g/day” or “5 mg IV”", written)
	}
	return l, nil
}

// limitsOf gives the site's maximums for each drug in a name, by a route. If the route is not known, they all hold.
// A drug with no maximum in its own rows has those of the rows that it is part of, or that are part of it.
func (t *Table) limitsOf(drug *name, route string) (all []limit) {
	given, named := t.mannerGiven(drug, route), t.rowsNamedBy(drug)
	if route == "" {
		route, _ = parseRoute(drug.written)
	}
	for _, key := range drug.measured() {
		byAnyRoute := slices.Clone(t.limits[key])
		if len(byAnyRoute) == 0 {
			for _, related := range slices.Concat(t.rows[key].measured(), t.variants[key]) {
				byAnyRoute = append(byAnyRoute, t.limits[related]...)
			}
		}
		limits := slices.DeleteFunc(slices.Clone(byAnyRoute), func(l limit) bool { return !l.holdsBy(route, byAnyRoute) })
		for _, l := range limits {
			// A row that the dose names gives way only to one of another form, unless its routes rule the dose out.
			firm := slices.Contains(named, l.row) && (len(l.manner.routes) == 0 || aptnessOf(l.manner, given) != otherManner)
			givesWay := func(other limit) bool { return other.displaces(l, given) && (!firm || len(other.manner.forms) > 0) }
			if slices.ContainsFunc(limits, givesWay) {
				continue
			}
			if t.generics[spellingKey(l.row)] != key || len(drug.drugs) > 1 {
				l.source = phrase.Join(" ", l.source, phrase.Bracketed(l.row))
			}
			all = append(all, l)
		}
	}
	return all
}

// displaces reports whether a limit holds for a dose in place of another of the same drug. So a title chooses among a
// drug's rows, and never leaves a dose with no maximum. A row that may describe the dose gives way only to one that
// describes it better, and either is of another form or allows more. The last does not hold if its maximum names a route.
func (l limit) displaces(other limit, given manner) bool {
	own, others := aptnessOf(l.manner, given), aptnessOf(other.manner, given)
	if l.daily != other.daily || own <= others {
		return false
	}
	return others == otherManner || l.manner.ofOtherForm(other.manner) ||
		other.route == "" && l.perKg == other.perKg && l.most.exceeds(other.most)
}

// countsTowards reports whether a dose of a drug counts towards one of its daily maximums. It does unless it was given
// by a route that is not dosed like that maximum's, or in a manner that only other rows' daily maximums describe.
func (t *Table) countsTowards(most limit, d *dose) bool {
	route := d.asOrdered().Route
	own := slices.DeleteFunc(t.limitsOf(d.name, route), func(l limit) bool { return !l.daily })
	described := aptnessOf(most.manner, t.mannerGiven(d.name, route)) != otherManner
	inRow := described || len(own) == 0 || slices.ContainsFunc(own, func(l limit) bool { return l.row == most.row })
	return inRow && (compareRoutes(most.route, route) != differ || isDosedLike(route, most.route))
}

// amountOf gives how much of a drug a dose had. That is not known of one drug in a mixture.
func (d *dose) amountOf(drug *name) amount {
	if !d.isOnly(drug) {
		return amount{}
	}
	return parseAmount(d.asOrdered().Dose)
}

// isOnly reports whether a dose that counts as a drug had nothing else in it.
func (d *dose) isOnly(drug *name) bool {
	mixture := d.name.measured()
	return len(mixture) <= 1 || slices.Equal(mixture, drug.measured())
}

// dosesOf gives the doses that count as a drug under any of its names, in the order of their giving.
func (l *List) dosesOf(drug *name) []*dose {
	if l.counted == nil {
		l.counted = map[string][]*dose{}
		for _, d := range l.doses {
			keys := d.name.counted
			if d.order != nil && d.order.name != d.name {
				keys = slices.Concat(keys, d.order.name.counted)
			}
			for _, key := range keys {
				if d.Given && key != "" && !slices.Contains(record.Tail(l.counted[key], 1), d) {
					l.counted[key] = append(l.counted[key], d)
				}
			}
		}
	}
	if len(drug.counted) == 1 {
		return l.counted[drug.counted[0]]
	}
	var all []*dose
	for _, key := range drug.counted {
		all = append(all, l.counted[key]...)
	}
	slices.SortFunc(all, byGiving)
	return slices.Compact(all)
}

// checkRate compares what an infusion gives in a day with those of some limits that are for a day, and in its unit. That is the
// more of what a rate gives alone, and of the sum with the drug's other doses. It notes if any limit could not be held to that sum.
func checkRate(limits []limit, o *order, rate string, kg float64, sum func(limit) amount) (found finding.List) {
	alone, ordered, unchecked := o.infusedInADay(rate, kg), o.infusedInADay(o.Rate, kg), false
	for _, l := range limits {
		if !l.daily || !alone.comparableTo(l.most) {
			unchecked = true
			continue
		}
		given := sum(l)
		unchecked = unchecked || !given.comparableTo(l.most)
		given = amount{max(given.value, alone.value), alone.unit}
		found = append(found, l.check(given, kg).Because(l.cause(kg), answeredFor(given, ordered).String()))
	}
	if unchecked && len(finding.Of(found...)) == 0 {
		return finding.List{finding.Note(phrase.Say("limit.infusion"))}
	}
	return found
}

// checkLimits compares one dose, and the total in a day, with some limits. The order may be nil.
func checkLimits(limits []limit, o *order, kg float64, one amount, inADay func(limit) amount) (found finding.List) {
	for _, l := range limits {
		given, ordered := one, amount{}
		if o != nil {
			ordered = mostOf(o.Dose, kg)
		}
		if l.daily {
			given = inADay(l)
			if o != nil {
				ordered = o.inADay(kg)
			}
		}
		found = append(found, l.check(given, kg).Because(l.cause(kg), answeredFor(given, ordered).String()))
	}
	return found
}

// answeredFor gives the amount that an answer must have been given for. An answer for all that an order asks covers any less.
func answeredFor(given, ordered amount) amount {
	if given.comparableTo(ordered) && !given.exceeds(ordered) {
		return ordered
	}
	return given
}

// cause stands for the limit in a finding's cause. One by weight is another limit at another weight.
func (l limit) cause(kg float64) string {
	most, _ := l.forWeight(kg)
	return fmt.Sprint(most, " ", l.perKg, " ", l.daily)
}

// forWeight gives the limit's amount for a patient of so many kg, and words for that.
func (l limit) forWeight(kg float64) (most amount, named phrase.Phrase) {
	if !l.perKg {
		return l.most, l.source
	}
	most = amount{l.most.value * kg, l.most.unit}
	return most, phrase.Say("limit.byWeight", "limit", l.source, "amount", most, "kg", kg)
}

// check compares an amount with the limit, for a patient of a weight in kg, which is zero if it is not known.
// An amount over the limit is a danger, and one that could not be compared with it is a question.
func (l limit) check(given amount, kg float64) finding.Finding {
	switch most, named := l.forWeight(kg); {
	case l.perKg && kg <= 0:
		return finding.Question(phrase.Say("limit.noWeight", "limit", l.source))
	case !given.comparableTo(most):
		return finding.Question(phrase.Say("limit.notComparable", "unit", most.unit, "limit", l.source))
	case !given.exceeds(most):
		return finding.Finding{}
	case l.daily:
		return finding.Danger(phrase.Say("limit.overDaily", "amount", given, "limit", named))
	default:
		return finding.Danger(phrase.Say("limit.over", "amount", given, "limit", named))
	}
}

// busiestDay gives the most of a drug that is given in any 24 hours which include a new dose, as a maximum counts it.
// An infusion is taken to run on as it is. It is the zero amount if it cannot be told whether that passes the maximum.
func (l *List) busiestDay(d *dose, daily limit, kg float64) amount {
	most, _ := daily.forWeight(kg)
	known, whole := l.addUpDay(d, daily, kg, atLeast)
	if known.exceeds(most) {
		return known
	}
	if possible, _ := l.addUpDay(d, daily, kg, atMost); !whole || possible.exceeds(most) {
		return amount{}
	}
	return known
}

// addUpDay is busiestDay for the doses and infusions that can be added up, and reports whether those are all.
func (l *List) addUpDay(d *dose, daily limit, kg float64, read reading) (known amount, whole bool) {
	flows := l.flowsTowards(daily, d.name, d, func(*dose) float64 { return kg }, read)
	sum := newIntake(flows)
	flowing, boluses := stepsOf(flows)
	own := parseAmount(d.asOrdered().Dose)
	if flowing[d.record] {
		own = amount{unit: daily.most.unit}
	} else if d.order.isInfusion() && !boluses[d.record] {
		return amount{}, false
	}
	unmeasured := func(o *order) bool { // it may have had no record for a day
		last := o.doses[len(o.doses)-1]
		measured := flowing[last.record] || boluses[last.record] || o.isBolus(last)
		return o.Open() && o.RunningSince != 0 && o.name.shares(d.name) && l.table.countsTowards(daily, last) && !measured
	}
	whole = !slices.ContainsFunc(l.infusions, unmeasured)
	for _, other := range slices.SortedStableFunc(slices.Values(l.dosesOf(d.name)), func(a, b *dose) int { return cmp.Compare(a.At, b.At) }) {
		if max(d.At-other.At, other.At-d.At) >= day || flowing[other.record] || !l.table.countsTowards(daily, other) {
			continue
		}
		if given := other.amountOf(d.name); given.comparableTo(own) {
			sum.add(other.At, given.value)
		} else {
			whole = false
		}
	}
	return amount{own.value + sum.busiest(day, d.At, d.At+day-1), own.unit}, whole // a dose from paper may have later ones
}

// The ways of writing a maximum's "/kg" and "/day".
var (
	spacedSlash  = strings.NewReplacer(" / ", "/", " /", "/", "/ ", "/", " per ", "/", " par ", "/", " por ", "/", " in 24", "/24")
	wordsForADay = folded("day", "d", "24h", "24hr", "24hrs", "24hours", "jour", "j", "día", "يوم", "добу")
)
