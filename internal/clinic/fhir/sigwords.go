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
	"t.d.s", "tds", "q.d.s", "qds", "b.d", "bd", "'s", "", "’s", "", "max.", "max ", "q.", "q ", " per kg", "/kg", "ml per hour", "ml/h", "/day", " per day", "/jour", " per day", "/día", " per day", "×", " x ",
	";", " , ", "\n", " , ", "،", " , ", ":", " ", "=", " ", "(", " ", ")", " ", "-", " - ", "–", " - ", "<", " < ", ">", " > ", "≤", " ≤ ", "≥", " ≥ ",
)

// pause stands for a comma, a semicolon or a full stop.
const pause = ","

// wordsOf gives a text's words in small letters, each in the spelling of its synonyms.
func wordsOf(text string) (all []string) {
	for written := range strings.FieldsSeq(abbreviations.Replace(strings.ToLower(words.PlainDigits(text)))) {
		word := strings.TrimRight(written, ".,")
		if n := len(all); n == 0 || numbers[word] == 0 || countOf(all[n-1]) != numbers[word] { // "8 (eight)" is one number
			all = append(all, partsOf(word)...)
		}
		if word != written {
			all = append(all, pause)
		}
	}
	for _, synonym := range synonyms {
		for i, n := find(all, synonym[0], 0); n > 0; i, n = find(all, synonym[0], i+1) {
			all = slices.Replace(all, i, i+n, strings.Fields(synonym[1])...)
		}
	}
	return all
}

// partsOf parts a number from its unit, so that "q8h" is three words, and "1g/8h" is "1 g per 8 h". It parts "IV/IM" too.
func partsOf(word string) []string {
	head, tail, _ := strings.Cut(word, "/")
	switch rest := strings.TrimLeft(word, words.Digits+".,"); {
	case word == "":
		return nil
	case word == "1/2" || word == "½" || word == "half":
		return []string{"0.5"}
	case len(word) > 1 && (word[0] == 'q' || word[0] == 'x') && isNumber(word[1:]):
		return append([]string{word[:1]}, partsOf(word[1:])...)
	case isNumber(word):
		return append([]string{word[:len(word)-len(rest)]}, partsOf(rest)...)
	case isNumber(tail) && (tail == "24" || hoursOf(1, strings.TrimLeft(tail, words.Digits)) > 0):
		return slices.Concat(partsOf(head), []string{"per"}, partsOf(tail))
	case routeOf(head) != "" && routeOf(tail) != "":
		return []string{head, "or", tail}
	}
	return []string{word}
}

func isNumber(word string) bool { return word != "" && words.Only(word[:1], words.Digits) }

var numbers = map[string]float64{
	"one": 1, "two": 2, "three": 3, "four": 4, "five": 5, "six": 6, "seven": 7, "eight": 8, "nine": 9, "ten": 10, "twelve": 12, "fourteen": 14,
	"deux": 2, "trois": 3, "quatre": 4, "dos": 2, "tres": 3, "cuatro": 4,
}

// countOf reads a whole number, or gives zero.
func countOf(word string) float64 {
	n, _ := strconv.ParseUint(word, 10, 16) // a word is among the numbers instead
	return cmp.Or(numbers[word], float64(n))
}

var units = strings.Fields("mg g gram mcg µg ug microgram milligram ml l unit iu mmol meq tab tablet cap capsule puff drop sachet vial ampoule suppository spray")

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
	for choice := range strings.SplitSeq(part, "|") {
		if choice == word {
			return true
		}
	}
	return false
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

// find gives the place and the length of the first run of words that fits a pattern, from a place on. The length is zero if none does.
func find(all []string, pattern string, from int) (at, length int) {
	for at = from; at < len(all); at++ {
		length = 0
		for part := range strings.SplitSeq(pattern, " ") {
			if at+length == len(all) || !fits(all[at+length], part) {
				length = 0
				break
			}
			length++
		}
		if length > 0 {
			return at, length
		}
	}
	return 0, 0
}

// takeOut gives each run of words that fits a pattern, and leaves gaps in their place.
func takeOut(all []string, pattern string) (found [][]string) {
	for i, n := find(all, pattern, 0); n > 0; i, n = find(all, pattern, i+n) {
		found = append(found, slices.Clone(all[i:i+n]))
		clear(all[i : i+n])
	}
	return found
}
