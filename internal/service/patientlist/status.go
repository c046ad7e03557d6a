package patientlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/sheet"
)

// Only patients in care are brought in. A cell settles that only if the whole of it is one of the plain values below.
// Any other cell that may bear on it is put to the operator. All words here are as cellWords gives them.

var (
	plainlyHere = phrases("alive, admitted, in care, inpatient, in-patient, in patient, on ward, in ward, in hospital, hospitalised, hospitalized, " +
		"still admitted, still in, still here, still in hospital, admitted to ward, under treatment, in treatment, ongoing, not discharged, " +
		"not yet discharged, hospitalise, hospitalisee, toujours hospitalise, toujours hospitalisee, vivant, vivante, non sorti, non sortie, " +
		"hospitalizado, hospitalizada, ingresado, ingresada, vivo, viva")
	// plainConditions are plainly here under Status. Under Outcome, they could be how a patient was when they left.
	plainConditions = phrases("stable, unstable, critical, serious, improving, active, in bed, waiting, observation, under observation, " +
		"pre-op, post-op, instable, critique, estable, inestable, critico, critica, grave")
	// plainlyNot denies what a heading such as Discharged asks.
	plainlyNot = phrases("no, n, non, false, faux, falso, 0, none, nil, not yet, not applicable, null")
	// plainlyGone means the same in any column. The words of plainlyLeft need a heading such as Status: "home" may be where a wound was got.
	plainlyGone = phrases("died, dead, death, deceased, passed away, discharged, discharged home, absconded, deces, decede, decedee, " +
		"fallecido, fallecida, muerto, muerta, egresado, egresada, dado de alta, dada de alta")
	plainlyLeft = append(phrases("expired, left, home, sent home, went home, transferred, transferred out, referred, referred out, "+
		"doa, dama, lama, ama, left ama, rip, mort, morte, dcd, sorti, sortie, "+
		"transfere, transferee, alta, trasladado, trasladada"), plainlyGone...) //nolint:misspell // it is French
)

// These patterns only choose what to ask about in a column that is not known. None of them decides anything.
var (
	speaksOfLeaving = regexp.MustCompile(`\b(died|dead|death|decea|deces|deced|expired|passed away|discharg|abscond|transfer|fallec|muert|defuncion|` +
		`egres|sorti|traslad)|\b(outcome|disposition|do[ad]|[dl]?ama|rip|dcd|morte?|de alta|(sent|went|gone) home|referred (to|out)|` +
		`left (\d+|on|to|against|without|(the )?hospital))\b`)
	dateOfLeaving  = regexp.MustCompile(`^(left|leaving|exit|departure|salida)$`)
	speaksOfStatus = regexp.MustCompile(`\b(status|statut|estado|etat|condition|devenir|evolution|evolucion|desenlace)\b`)
	speaksOfPlan   = regexp.MustCompile(`\b(expected|planned|estimated|anticipated|prevue?|prevista)\b`)
	asksIfAlive    = regexp.MustCompile(`^(alive|vivant|vivo)$`)
)

// The answers to a question about a status.
const (
	inCare = "in-care"
	left   = "left"
)

func phrases(list string) []string { return strings.Split(list, ", ") }

// checkInCare returns an error if a cell says that its patient has left, or may say so and the operator has not been heard.
func (r rowReader) checkInCare(column Column, cell string) error {
	answer := plainStatus(column, cell)
	if answer == "" && sheet.IsDitto(cell) { // which means something else in each row
		return dittoError(cell)
	}
	if answer == "" {
		answer = r.askAbout(column, cell, "Is such a patient in care, or have they left?", inCare, left)
	}
	switch answer {
	case inCare:
		return nil
	case left:
		return fmt.Errorf("%q says that this patient has left, and only patients in care are brought in", cell)
	}
	return fmt.Errorf("%q needs an answer: is this patient in care, or have they left", cell)
}

// plainStatus gives inCare or left, or nothing if the operator must be asked.
func plainStatus(column Column, cell string) string {
	said := cellWords(cell)
	among := func(lists ...[]string) bool {
		return slices.ContainsFunc(lists, func(list []string) bool { return slices.Contains(list, said) })
	}
	switch {
	case isBlank(outcome, cell),
		column.Meaning == status && among(plainlyHere, plainConditions),
		column.Meaning == outcome && among(plainlyHere, plainlyNot),
		column.Meaning == "" && !mayHaveLeft(column, said):
		return inCare
	case column.Meaning == status && among(plainlyLeft),
		column.Meaning == outcome && (among(plainlyLeft, yesWords) || isDate(cell)):
		return left
	}
	return ""
}

// mayHaveLeft reports whether a cell in a column that is not known is worth a question.
func mayHaveLeft(column Column, said string) bool {
	switch {
	case mayTellOfLeaving(said):
		return true
	case asksIfAlive.MatchString(column.subject):
		return !slices.Contains(yesWords, said)
	case column.ofLeaving:
		return !slices.Contains(plainlyNot, said) && said != "alive"
	case column.ofStatus:
		return speaksOfLeaving.MatchString(said) || slices.Contains(plainlyLeft, firstWordOfCode(said))
	}
	return false
}

// freeTexts are the meanings of the columns in which staff may remark that a patient has died or gone.
var freeTexts = []string{name, "alias", "complaint", "ward", "bed", allergies, note}

var (
	// A word may touch a date or a time. Among other digits, it is part of a code.
	tellsOfLeaving = regexp.MustCompile(`(^|[^\pL\pN]|\pN[/.:-]\pN+)(died|dead|death|deceased|passed away|expired|doa|r\.?i\.?p|morgue|mortuary|` +
		`deces|decedee?|dcd|morte?|fallecid[oa]|fallecio|murio|muert[oae]|defuncion|exitus|obito|killed|perished|succumbed|buried|` +
		words.Fold("توفي|توفيت|متوفى|متوفي|متوفاة|وفاة|الوفاة|مات|ماتت|استشهد|استشهدت|помер|померла|померлий|загинув|загинула|загиблий|смерть") +
		`|discharged|absconded|(sent|went|gone) home|left against|transferred out|dad[oa] de alta|egresad[oa])(\pN{0,4}($|[^\pL\pN])|\pN\pN?(h|[ap]m))`)
	// ofAWound is where such words are of the living.
	ofAWound = regexp.MustCompile(`\b(dead (tissue|space|bone|skin|muscle)|not (yet )?discharged|(to|can|may|will) be discharged)\b`)
)

// mayTellOfLeaving reports whether free text is worth a question. "Mother died" is, since no pattern can say who died.
func mayTellOfLeaving(said string) bool {
	return tellsOfLeaving.MatchString(ofAWound.ReplaceAllString(said, ""))
}

// withoutGivenName takes Doa off the start of a name. It leaves DOA, which means dead on arrival.
func withoutGivenName(meaning, cell string) string {
	if meaning != name && meaning != "alias" {
		return cell
	}
	return strings.TrimPrefix(cell, "Doa")
}

// firstWordOfCode gives "referred" for "referred:msf". It leaves a phrase as it is.
func firstWordOfCode(said string) string {
	if end := strings.IndexFunc(said, isNoLetter); end > 0 && !strings.Contains(said, " ") {
		return said[:end]
	}
	return said
}

// noteTopic works out, once for a column, what its heading speaks of.
func (c *Column) noteTopic() {
	heading := headingWords(c.Heading)
	c.subject, c.ofDate = withoutForm(c.Heading)
	c.ofStatus = speaksOfStatus.MatchString(heading)
	c.ofLeaving = (speaksOfLeaving.MatchString(heading) || c.plain == "dod" || c.ofDate && dateOfLeaving.MatchString(c.subject)) &&
		!speaksOfPlan.MatchString(heading)
}

func isDate(cell string) bool {
	_, errDayFirst := readDate(cell, DayFirst, time.UTC)
	_, errMonthFirst := readDate(cell, MonthFirst, time.UTC)
	return errDayFirst == nil || errMonthFirst == nil
}
