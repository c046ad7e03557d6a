package fhir

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"lifeboat/internal/clinic/words"
)

// This file cuts a sig into words, and finds phrases among them. Package regexp would do, but is large for the app to download.

var abbreviations = strings.NewReplacer(
	"(s)", "s", "p.r.n", "prn", "b.i.d", "bid", "t.i.d", "tid", "q.i.d", "qid", "p.o", "po", "per os", "po", "i.v", "iv", "i.m", "im", "s.c", "sc",
	";", " ", ":", " ", "=", " ", "(", " ", ")", " ", "-", " - ",
)

// wordsOf gives a text's words in small letters. A number is parted from its unit, so that "q8h" is three words.
func wordsOf(text string) (all []string) {
	for word := range strings.FieldsSeq(abbreviations.Replace(strings.ToLower(words.PlainDigits(text)))) {
		word = strings.TrimRight(word, ".,")
		if len(word) > 1 && (word[0] == 'q' || word[0] == 'x') && isNumber(word[1:2]) {
			all, word = append(all, word[:1]), word[1:]
		}
		if rest := strings.TrimLeft(word, words.Digits+".,"); isNumber(word) {
			all, word = append(all, word[:len(word)-len(rest)]), rest
		}
		if word != "" {
			all = append(all, word)
		}
	}
	return all
}

func isNumber(word string) bool { return word != "" && words.Only(word[:1], words.Digits) }

var numbers = map[string]float64{
	"one": 1, "two": 2, "three": 3, "four": 4, "five": 5, "six": 6, "seven": 7, "eight": 8, "ten": 10, "twelve": 12,
}

// countOf reads a whole number, or gives zero.
func countOf(word string) float64 {
	n, _ := strconv.ParseUint(word, 10, 16) // a word is among the numbers instead
	return cmp.Or(numbers[word], float64(n))
}

var units = strings.Fields("mg g gram mcg µg ug microgram milligram ml l unit iu mmol meq tab tablet cap capsule puff drop sachet vial ampoule suppository")

// fits reports whether a word is what one part of a pattern asks for. That is a class in capitals, or any of some words between bars.
func fits(word, part string) bool {
	switch part {
	case "COUNT":
		return countOf(word) > 0
	case "NUMBER":
		return isNumber(word) || numbers[word] > 0
	case "TIME":
		return hoursOf(1, word) > 0
	case "UNIT": // an amount for each day, or for each 8 hours, is not one dose
		unit, _, _ := strings.Cut(word, "/")
		hours, counted := timeIn(word)
		return (hours == 0 || hours < 24 && !counted) && slices.Contains(units, strings.TrimSuffix(unit, "s"))
	}
	return slices.Contains(strings.Split(part, "|"), word)
}

// timeIn gives the unit of time, in hours, that ends a word such as "ml/h", and whether a number counts it, as in "g/8h".
func timeIn(word string) (hours float64, counted bool) {
	i := strings.LastIndexByte(word, '/')
	if i < 0 {
		return 0, false
	}
	return hoursOf(1, strings.TrimLeft(word[i+1:], words.Digits+".,")), isNumber(word[i+1:])
}

func speaksOfRate(word string) bool {
	hours, _ := timeIn(word)
	return hours > 0 || strings.HasPrefix(word, "continuous")
}

// gap stands where a phrase was taken out, and keeps the words on either side apart.
const gap = ""

// takeOut gives each run of words that fits a pattern, and leaves gaps in their place.
func takeOut(all []string, pattern string) (found [][]string) {
	parts := strings.Fields(pattern)
	for i := 0; i+len(parts) <= len(all); i++ {
		if run := all[i : i+len(parts)]; slices.EqualFunc(run, parts, fits) {
			found = append(found, slices.Clone(run))
			clear(run)
		}
	}
	return found
}
