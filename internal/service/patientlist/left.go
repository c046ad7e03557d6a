package patientlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic"
)

// Words that say that a patient has left wherever they begin a cell, as clinic.Fold gives them.
const (
	deathWords = `died|dead|death|deceased|deces|deceso|decedee?|fallecid[oa]|fallecio|fallecimiento|defuncion|muert[oae]`
	goneWords  = deathWords + `|discharged|absconded|egresad[oa]`
)

// What a cell may say of whether a patient is still here.
var (
	inCare = []string{"no", "n", "non", "false", "0", "alive", "admitted", "in care", "inpatient", "in-patient", "in patient", "on ward",
		"in ward", "in hospital", "hospitalised", "hospitalized", "hospitalise", "hospitalisee", "hospitalizado", "hospitalizada",
		"ingresado", "ingresada", "still admitted", "ongoing", "pending", "not yet", "faux", "falso", "vivant", "vivante", "vivo", "viva"}
	// hasLeft is for a column that may say anything, such as "left leg" or "referred by the clinic".
	hasLeft = regexp.MustCompile(`^(patient |pt |self[- ])?(` +
		`(` + goneWords + `|expired|doa|dama|lama|passed away|brought in dead|(sent|went|gone) home|dad[oa] de alta)\b|` +
		`(home|left|transferred|referred|sorti|sortie|transferee?|trasladad[oa]|alta|ama|rip|mort|morte|dcd)` +
		`(\W*$|[/(]|\W+(\d{1,4}[-/.]\d|(out|to|on|ama|against|without|(the )?hospital|le|vers|contre|el|a|al|medica|voluntaria)\b))|` +
		`transfer out\b)`)
	// dated is a cell with a date in it, or the number that a spreadsheet keeps one as.
	dated = regexp.MustCompile(`\d[-/]\d|\d\.\d+\.\d|\d{5}|\d[- ]?(jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)|[a-z]{3} \d+,? \d{4}`)
)

// What a heading may say of it, as headingWords gives it.
var (
	// outcomeHeading has no more than that, once withoutForm has taken off how it is to be answered.
	outcomeHeading = regexp.MustCompile(`^((cause|causa|place|lieu|mode|motif|motivo|type|tipo|final|hospital) )?` +
		`(` + goneWords + `|outcome|disposition|sorti|sortie|alta|egreso)( (to|by|home|medica|hospitalaria))?$|` +
		`^(transferred (to|out)|transfer out|left (hospital|ama))$`)
	// leavingDay is of an outcome only beside a word for a date. Alone, it may be of a wound.
	leavingDay = regexp.MustCompile(`^(discharge|left|leaving|exit|departure|salida)$`)
	// leavingHeading speaks of it among other words, and notLeaving of a plan, a symptom, the past or someone else.
	leavingHeading = regexp.MustCompile(`\b(` + goneWords + `|discharge|outcome|sorti|sortie|egreso|de alta|transferred|dod|dama|lama)\b`)
	notLeaving     = regexp.MustCompile(`\b(expect|plan|estim|anticip|target|ready|fit\b|for\b|to be|not\b|due\b|possib|probab|prev|prior|last|risk|` +
		`from\b|transferred in\b|wound|vagin|urethr|eye|ear\b|nasal|pus\b|purul|mother|father|parent|spouse|husband|wife|child|famil|relative|` +
		`mere\b|pere\b|madre|padre)`)
	aliveHeading = regexp.MustCompile(`^(alive|vivant|vivo)$`)
	// statusHeading is of a column that may say anything, and so may say that.
	statusHeading = regexp.MustCompile(`\b(status|statut|estado|etat|condition|devenir|evolution|evolucion|desenlace)\b`)
)

func isOutcomeHeading(heading string) bool {
	rest, ofDate := withoutForm(heading)
	return outcomeHeading.MatchString(rest) || ofDate && leavingDay.MatchString(rest)
}

// checkInCare keeps someone who has left from being put on a ward's board.
func checkInCare(cell string) error {
	switch said := clinic.Fold(cell); {
	case slices.Contains(inCare, said):
		return nil
	case hasLeft.MatchString(said) || slices.Contains(yesWords, said) || strings.ContainsFunc(said, unicode.IsDigit):
		return fmt.Errorf("%q says that this patient has left, and only patients in care are brought in", cell)
	}
	return fmt.Errorf("%q is not understood; leave it empty for a patient who is in care", cell)
}

// checkMayHaveLeft does the same for a column that is not known.
func checkMayHaveLeft(heading, cell string) error {
	words := headingWords(heading)
	rest, _ := withoutForm(heading)
	said := clinic.Fold(cell)
	leaving := leavingHeading.MatchString(words)
	status := statusHeading.MatchString(words)
	switch {
	case status && hasLeft.MatchString(said):
		return checkInCare(cell)
	case leaving && notLeaving.MatchString(words):
	case (leaving || status) && isDitto(cell):
		return dittoError(cell)
	case leaving && (hasLeft.MatchString(said) || slices.Contains(yesWords, said) || dated.MatchString(said)),
		aliveHeading.MatchString(rest) && (hasLeft.MatchString(said) || slices.Contains(noWords, said)):
		return fmt.Errorf("%q may say that this patient has left; if it does not, give the column another heading", cell)
	}
	return nil
}
