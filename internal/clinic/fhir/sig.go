package fhir

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/clinic/words"
)

// A sig is what a prescriber's words say, such as "500 mg by mouth every 6 hours for 5 days". Each word must be accounted
// for, since any other could change the timing: "then", "tomorrow", "if febrile".
type sig struct {
	regimen
	sizes
	grasp       grasp
	givesReason bool
	conditional bool   // it gives the drug only if something is so
	onlyIf      bool   // that condition can be about nothing else
	onEvent     bool   // it ties the dose to an event, as in "before incision"
	givesRate   bool   // it is of an infusion
	saysHow     bool   // it says how to give the drug, as in "slowly"
	instructs   bool   // it begins with a word such as "take", or with how often
	amount      string // if the words give one, and say nothing of how to give it
	routes      []string
}

// A grasp is how much of a sig was understood. Each is less than the one before.
type grasp int

const (
	plain    grasp = iota // all of it, and it can stand alone
	remarked              // all of it, but some is a remark that means something only beside a timing, such as "hold if drowsy"
	partial               // not all, though no unknown word is a number or is known to change a timing
	unread
)

func (s *sig) atMost(g grasp) { s.grasp = max(s.grasp, g) }

// route gives the route, if the words name only one.
func (s sig) route() string {
	if len(s.routes) != 1 {
		return ""
	}
	return s.routes[0]
}

// phrasings are the ways to say when to give a drug, as patterns for takeOut. The longer come first.
var phrasings = []struct {
	pattern string
	grasp   grasp
	read    func(w []string) regimen
}{
	{"every|q COUNT to|- COUNT TIME", plain, func(w []string) regimen { return regimen{every: hoursOf(countOf(w[1]), w[4]), rangeOnly: true} }},
	{"every|q COUNT TIME", plain, func(w []string) regimen { return regimen{every: hoursOf(countOf(w[1]), w[2])} }},
	{"per COUNT TIME", remarked, func(w []string) regimen { return regimen{every: hoursOf(countOf(w[1]), w[2])} }},
	{"COUNT to|- COUNT hourly", remarked, func(w []string) regimen { return regimen{every: countOf(w[0]), rangeOnly: true} }},
	{"COUNT to|- COUNT times daily", remarked, func(w []string) regimen { return regimen{every: 24 / countOf(w[2]), rangeOnly: true} }},
	{"COUNT - hourly", plain, func(w []string) regimen { return regimen{every: countOf(w[0])} }},
	{"COUNT hourly", plain, func(w []string) regimen { return regimen{every: countOf(w[0])} }},
	{"COUNT times|time|x daily", plain, timesDaily},
	{"once|twice daily", plain, timesDaily},
	{"once a|per hour|week", plain, func(w []string) regimen { return regimen{every: hoursOf(1, w[2])} }},
	{"once weekly", plain, func(w []string) regimen { return regimen{every: frequencies[w[1]]} }},
	{"every other day", plain, func([]string) regimen { return regimen{every: 48} }},
	{"every hour|day|week", plain, func(w []string) regimen { return regimen{every: hoursOf(1, w[1])} }},
	{"qd|daily|bid|bd|tid|tds|qid|qds|qod|hourly|weekly", plain, func(w []string) regimen { return regimen{every: frequencies[w[0]]} }},
	{"od", remarked, func([]string) regimen { return regimen{every: 24} }}, // it is also the right eye
	{"for|x COUNT TIME then stop", plain, course},
	{"for|x COUNT TIME , then stop", plain, course},
	{"for|x COUNT TIME", plain, course},
	{"for upto COUNT TIME", plain, func(w []string) regimen { return course(w[1:]) }},
	{"stat|now then|and", remarked, func([]string) regimen { return regimen{} }}, // a first dose is due at once anyway
	{"stat|now , then", remarked, func([]string) regimen { return regimen{} }},
	{"for|x 1|one dose", plain, oneDose},
	{"x 1", plain, oneDose},
	{"one time", plain, oneDose},
	{"single dose", plain, oneDose},
	{"once|stat|now", plain, oneDose},
}

func timesDaily(w []string) regimen {
	return regimen{every: 24 / cmp.Or(map[string]float64{"once": 1, "twice": 2}[w[0]], countOf(w[0]))}
}

func course(w []string) regimen { return regimen{lasts: hoursOf(countOf(w[1]), w[2])} }

func oneDose([]string) regimen { return regimen{once: true} }

// readWords reads a sig. It passes over the words of what is known already, such as the drug's name.
func readWords(text, known string) (s sig) {
	const longest = 500
	if len(text) > longest {
		return sig{grasp: unread}
	}
	rest := wordsOf(text)
	if len(rest) == 0 {
		return s
	}
	s.instructs = fits(rest[0], "give|take|administer|inject|infuse|inhale|apply|use")
	s.onlyIf = isBareCondition(rest)
	s.givesRate = slices.ContainsFunc(rest, speaksOfRate)
	s.takeOutRemarks(rest)
	s.takeOutDailyAmounts(rest)
	for _, p := range phrasings {
		for _, run := range takeOut(rest, p.pattern) {
			if s.atMost(p.grasp); !s.add(p.read(run)) {
				s.atMost(unread)
			}
		}
	}
	s.instructs = s.instructs || s.every > 0 && rest[0] == gap
	s.takeOutManners(rest)
	amount := s.takeOutAmounts(rest)
	s.takeOutReasons(rest)
	s.readRest(rest, wordsOf(known))
	if s.grasp == plain && !s.saysHow && (s.asNeeded || !s.givesReason) {
		s.amount = amount
	}
	return s
}

// readRest accounts for the words that are in no phrase.
func (s *sig) readRest(rest, known []string) {
	var why []string
	for _, word := range rest {
		switch route := routeOf(word); {
		case route != "":
			if !slices.Contains(s.routes, route) {
				s.routes = append(s.routes, route)
			}
		case word == "prn":
			s.asNeeded = true
		case slices.Contains(reasons, word):
			why = append(why, word)
		case slices.Contains(manners, word):
			s.saysHow = true
		case word == gap, word == pause, slices.Contains(fillers, word):
		case fits(word, "NUMBER"), fits(word, "doses|days|weeks|month|months"), slices.Contains(changes, word), slices.Contains(endings, word):
			s.atMost(unread)
		case slices.Contains(known, word):
		case slices.Contains(details, word), fits(word, "UNIT"):
			s.atMost(remarked)
		default:
			s.atMost(partial)
		}
	}
	// With no reason beside it, "or" offers a choice: of routes, or as in "every 4 hours or as needed".
	if slices.Equal(why, []string{"or"}) {
		if s.atMost(remarked); len(s.routes) < 2 {
			s.atMost(partial)
		}
	}
	s.givesReason, s.indication = len(why) > 0, strings.TrimPrefix(strings.Join(why, " "), "for ")
}

func routeOf(word string) string { return words.Routes[strings.TrimSuffix(word, "ly")] }
