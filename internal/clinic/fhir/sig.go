package fhir

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

// A sig is what a prescriber's words say, such as "500 mg by mouth every 6 hours for 5 days". They are understood only if each is
// accounted for, since any other could change the timing: "until", "then", "if febrile".
type sig struct {
	regimen
	understood  bool
	givesReason bool
	conditional bool   // it gives the drug only if something is so
	onlyIf      bool   // that condition can be about nothing else
	givesRate   bool   // it is of an infusion
	amount      string // if the words give one, and say nothing of how to give it
	route       string
}

// phrasings are the ways to say when to give a drug, as patterns for takeOut. The longer come first.
var phrasings = []struct {
	pattern string
	read    func(w []string) regimen
}{
	{"every|q COUNT to|- COUNT TIME", func(w []string) regimen { return regimen{every: hoursOf(countOf(w[1]), w[4]), rangeOnly: true} }},
	{"every|q COUNT TIME", func(w []string) regimen { return regimen{every: hoursOf(countOf(w[1]), w[2])} }},
	{"COUNT - hourly", func(w []string) regimen { return regimen{every: countOf(w[0])} }},
	{"COUNT hourly", func(w []string) regimen { return regimen{every: countOf(w[0])} }},
	{"COUNT times|time|x a|per|each|every day", timesDaily},
	{"COUNT times|time|x daily", timesDaily},
	{"once|twice a|per|each|every day", timesDaily},
	{"once|twice daily", timesDaily},
	{"once a|per hour|week", func(w []string) regimen { return regimen{every: hoursOf(1, w[2])} }},
	{"once weekly", func(w []string) regimen { return regimen{every: frequencies[w[1]]} }},
	{"every other day", func([]string) regimen { return regimen{every: 48} }},
	{"every hour|day|week", func(w []string) regimen { return regimen{every: hoursOf(1, w[1])} }},
	{"qd|daily|bid|bd|tid|tds|qid|qds|qod|hourly|weekly", func(w []string) regimen { return regimen{every: frequencies[w[0]]} }},
	{"for|x COUNT d|day|days|wk|week|weeks", func(w []string) regimen { return regimen{lasts: hoursOf(countOf(w[1]), w[2])} }},
	{"as|if|when needed|required|necessary", func([]string) regimen { return regimen{asNeeded: true} }},
	{"prn", func([]string) regimen { return regimen{asNeeded: true} }},
	{"one time", func([]string) regimen { return regimen{once: true} }},
	{"single dose", func([]string) regimen { return regimen{once: true} }},
	{"once|stat|now", func([]string) regimen { return regimen{once: true} }},
}

func timesDaily(w []string) regimen {
	return regimen{every: 24 / cmp.Or(map[string]float64{"once": 1, "twice": 2}[w[0]], countOf(w[0]))}
}

var (
	// fillers say nothing. Manners say how to give a drug, but not when.
	fillers = strings.Fields("give take administer inject apply by via of the a route use dose")
	manners = strings.Fields("infuse infusion inhale swallow chew dissolve dilute diluted push bolus slow slowly deep whole in with food water saline " +
		"normal at to run continuous continuously tablet tablets capsule capsules injection solution suspension syrup cream")
	// reasons are what an order that is marked as needed may be for. In any other order they may be a condition.
	reasons = strings.Fields("for or mild moderate severe breakthrough pain headache fever nausea vomiting agitation anxiety itching wheeze cough " +
		"constipation seizure seizures bleeding sedation analgesia")
)

// readWords reads a sig. It passes over the words of what is known already, such as the drug's name.
func readWords(text, known string) sig {
	const longest = 500
	if text == "" || len(text) > longest {
		return sig{understood: text == ""}
	}
	s, rest := sig{understood: true}, wordsOf(text)
	s.conditional, s.onlyIf = conditionIn(rest)
	s.givesRate = slices.ContainsFunc(rest, speaksOfRate)
	for _, p := range phrasings {
		for _, run := range takeOut(rest, p.pattern) {
			s.understood = s.add(p.read(run)) && s.understood
		}
	}
	amounts := append(takeOut(rest, "NUMBER to|- NUMBER UNIT"), takeOut(rest, "NUMBER UNIT")...)
	const minutes = " min|mins|minute|minutes"
	saysHow := len(takeOut(rest, "over COUNT to|- COUNT"+minutes))+len(takeOut(rest, "over COUNT"+minutes)) > 0
	var routes, why []string
	knownWords := wordsOf(known)
	for _, word := range rest {
		switch route := words.Routes[strings.TrimSuffix(word, "ly")]; {
		case route != "":
			routes = append(routes, route)
		case slices.Contains(reasons, word):
			why = append(why, word)
		case slices.Contains(manners, word):
			saysHow = true
		case word == gap || slices.Contains(fillers, word):
		case !slices.Contains(knownWords, word) || isNumber(word):
			s.understood = false
		}
	}
	// With no reason beside it, "or" offers a choice, as in "every 4 hours or as needed".
	s.understood = s.understood && !slices.Equal(why, []string{"or"})
	s.givesReason, s.indication = len(why) > 0, strings.TrimPrefix(strings.Join(why, " "), "for ")
	if routes = slices.Compact(routes); len(routes) == 1 {
		s.route = routes[0]
	}
	if s.understood && !saysHow && len(amounts) == 1 && (s.asNeeded || !s.givesReason) {
		s.amount = strings.Replace(strings.Join(amounts[0], " "), " - ", "-", 1)
	}
	return s
}
