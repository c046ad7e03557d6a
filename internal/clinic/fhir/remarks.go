package fhir

import "slices"

// This file finds the parts of a sig that may have any words: conditions, aims and reasons. Each ends with its clause, and is
// passed over only if it has nothing that could be a timing or a dose.

// takeOutRemarks takes out clauses such as "hold if SBP < 100", "until afebrile" and "only if febrile".
func (s *sig) takeOutRemarks(all []string) {
	for i, word := range all {
		tail := clauseAt(all[i+1:])
		switch {
		case len(tail) == 0 && word != "review":
			continue
		case slices.Contains(pauses, word) && startsCondition(tail) && saysNothingOfWhen(tail[1:]):
		case slices.Contains(aims, word) && saysNothingOfWhen(tail):
		case slices.Contains(watches, word) && onlyWatches(tail):
		case startsCondition(all[i:i+1+len(tail)]) && saysNothingOfWhen(tail):
			s.conditional = s.conditional || !isCourtesy(tail)
		default:
			continue
		}
		if i > 0 && fits(all[i-1], "or|then|and|but|only|to") {
			all[i-1] = gap
		}
		clear(all[i : i+1+len(tail)])
		s.atMost(remarked)
	}
}

// clauseAt gives the words up to the first pause or gap.
func clauseAt(all []string) []string {
	if end := slices.IndexFunc(all, func(word string) bool { return word == pause || word == gap }); end >= 0 {
		return all[:end]
	}
	return all
}

func startsCondition(clause []string) bool {
	if len(clause) < 2 {
		return false
	}
	if clause[0] != "for" || fits(clause[1], "NUMBER") {
		return clause[0] == "if"
	}
	first := slices.IndexFunc(clause, func(word string) bool { return isThreshold(word) || slices.Contains(aims, word) })
	return first >= 0 && isThreshold(clause[first]) && slices.ContainsFunc(clause[first:], isNumber)
}

func isThreshold(word string) bool { return slices.Contains(thresholds, word) }

// isCourtesy is true of "if possible", and false of "if able to swallow".
func isCourtesy(condition []string) bool {
	return len(condition) == 1 && slices.Contains(courtesies, condition[0])
}

// onlyWatches reports whether what follows a word such as "review" leaves the drug to be given. It may have a time of its own.
func onlyWatches(all []string) bool {
	for i, word := range all {
		givesLength := i > 0 && fits(all[i-1], "for|x") && fits(word, "NUMBER")
		ends := slices.Contains(endings, word) && !slices.Contains(all[:i], "if")
		if givesLength || ends || slices.Contains(changes, word) || fits(word, "prn|then|give|giving|first|now|doses") || fits(word, "UNIT") {
			return false
		}
	}
	return true
}

// saysNothingOfWhen is false of words that have a time, or a number that is no threshold.
func saysNothingOfWhen(all []string) bool {
	for i, word := range all {
		if fits(word, "NUMBER") && (i == 0 || !isThreshold(all[i-1])) || fits(word, "TIME") || frequencies[word] > 0 ||
			slices.Contains(changes, word) || slices.Contains(sequences, word) && !fits(word, "no|not") {
			return false
		}
	}
	return true
}

// isBareCondition reports whether some words give a drug only if something is so, with nothing before the condition that it
// could be about instead, as "with food" is in "take with food if it upsets the stomach".
func isBareCondition(all []string) bool {
	for i, word := range all {
		if startsCondition(all[i:]) && !isCourtesy(clauseAt(all[i+1:])) {
			return !slices.ContainsFunc(all[i:], func(later string) bool { return slices.Contains(pauses, later) || slices.Contains(watches, later) })
		}
		if !slices.Contains(fillers, word) && !fits(word, "only|this|it|,") && !fits(word, "NUMBER") && !fits(word, "UNIT") {
			return false
		}
	}
	return false
}

// takeOutManners takes out the phrases that say how to give a dose.
func (s *sig) takeOutManners(all []string) {
	const minutes, meals = " min|mins|minute|minutes", " food|meal|meals|eating"
	for _, pattern := range []string{"over COUNT to|- COUNT" + minutes, "over COUNT" + minutes, "in|with NUMBER ml|l"} {
		s.saysHow = len(takeOut(all, pattern)) > 0 || s.saysHow
	}
	for _, pattern := range []string{
		"over COUNT to|- COUNT h|hour|hours", "over COUNT h|hour|hours", "COUNT TIME before|after" + meals, "before|after" + meals, "NUMBER %",
		"score|scale NUMBER to|- NUMBER", "d5w",
	} {
		if len(takeOut(all, pattern)) > 0 {
			s.atMost(remarked)
		}
	}
}

// takeOutReasons takes out what a drug is for, as in "for wound infection" and "prn insomnia", unless the reasons have each of its
// words. It also takes out the event that a dose is tied to.
func (s *sig) takeOutReasons(all []string) {
	const longest = 5
	for i, word := range all {
		if !fits(word, "for|prn|before|prior") {
			continue
		}
		why := clauseAt(all[i+1:])
		if end := slices.IndexFunc(why, func(word string) bool { return word == "prn" || routeOf(word) != "" && !fits(word, "eye|ear") }); end >= 0 {
			why = why[:end]
		}
		unlisted := slices.ContainsFunc(why, func(word string) bool { return !slices.Contains(reasons, word) && !slices.Contains(manners, word) })
		if !unlisted || len(why) > longest || !saysNothingOfWhen(why) {
			continue
		}
		clear(why)
		if word != "prn" {
			all[i] = gap
		}
		s.onEvent = s.onEvent || fits(word, "before|prior")
		s.atMost(remarked)
	}
}

// changesTiming reports whether free text, such as an order's note, has a word like "hold" or "tomorrow" outside any remark.
func changesTiming(text string) bool {
	const longest = 2000
	all := wordsOf(text[:min(len(text), longest)])
	new(sig).takeOutRemarks(all)
	return slices.ContainsFunc(all, func(word string) bool {
		return slices.Contains(endings, word) || slices.Contains(changes, word) && !fits(word, "today|morning|evening|night")
	})
}
