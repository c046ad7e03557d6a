package patientlist

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
	"lifeboat/internal/service/sheet"
)

// Words that say that a patient has left wherever they begin a cell, as clinic.Fold gives them.
const (
	deathWords = `died|dead|death|deceased|deces|deceso|decedee?|fallecid[oa]|fallecio|fallecimiento|defuncion|muert[oae]`
	goneWords  = deathWords + `|discharged|absconded|egresad[oa]`
	// codeNumber may come before a status: "2 - Died", "(2) Died".
	codeNumber = `(\(?\d{1,2}[-=.:) ]+)?`
)

// What a cell may say of whether a patient is still here.
var (
	inCare = []string{"no", "n", "non", "false", "0", "alive", "admitted", "in care", "inpatient", "in-patient", "in patient", "on ward",
		"in ward", "in hospital", "hospitalised", "hospitalized", "hospitalise", "hospitalisee", "hospitalizado", "hospitalizada",
		"ingresado", "ingresada", "still admitted", "ongoing", "not yet", "faux", "falso", "vivant", "vivante", "vivo", "viva",
		"none", "nil", "not discharged", "not yet discharged", "still in", "still here", "admitted to ward", "under treatment", "in treatment",
		"non sorti", "non sortie", "toujours hospitalise", "toujours hospitalisee"}
	// undecided is said of a patient in care, except under a heading of death.
	undecided = []string{"pending", "tbd", "tbc", "en cours", "pendiente"}
	// hasLeft is for a column that may say anything, such as "left leg" or "referred by the clinic".
	hasLeft = regexp.MustCompile(`^` + codeNumber + `(patient |pt |self[- ])?(` +
		`(` + goneWords + `|expired|doa|dama|lama|passed away|brought in dead|(sent|went|gone) home|dad[oa] de alta)\b|` +
		`(home|left|transferred|referred|sorti|sortie|transferee?|trasladad[oa]|alta|ama|rip|mort|morte|dcd)` +
		`(\W*$|[/(]|\W+(\d{1,4}[-/.]\d|(out|to|on|ama|against|without|(the )?hospital|le|vers|contre|el|a|al|medica|voluntaria)\b))|` +
		`transfer out\b|transferred - )`)
	// leftCode is a status of one word, however it goes on: "DischargedHome", "Referred:MSF".
	leftCode = regexp.MustCompile(`^(died|dead|death|deceased|expired|dece|fallecid|muert|discharged|home|left|transferred|referred|absconded|sorti)[^ ]*$`)
	// laterDeath comes after a code or another word: "D - Died", "Closed (deceased)", "X dead".
	laterDeath = regexp.MustCompile(`(^\w |[-=.:,;/(\[)\]] *)(patient |pt )?(` + deathWords + `|expired|passed away|doa)` +
		`(\W*$| *[(\d]| - | (on|in|at|of|from|le|el) | (yesterday|today)\b)`)
	// codedLeft is another way of leaving, after a code: "H - Sent home".
	codedLeft = regexp.MustCompile(`^[(\[]?([a-z]{1,3}\d{0,2}|\d{3}) *[-=.:)\]] *` +
		`(discharged|absconded|egresad[oa]|transferred|dama|lama|(sent|went|gone) home|home\W*$|left (ama|against))\b`)
	// notTheirDeath denies one, or is of someone or something else.
	notTheirDeath = regexp.MustCompile(`\b(no|not|non|near|widow\w*|baby|infant|twin|fo?etus|iufd?|son|daughter|brother|sister|partner|pulp|tissue)\b`)
	// withinHospital begins as hasLeft does, but goes no further than a colleague or a room.
	withinHospital = regexp.MustCompile(`^` + codeNumber + `(transferred - (in|from .*)|referred to (the |an? )?(surgeons?|physio(therapy|therapist)?|dieti[ct]ian|nutritionist|an(a)?esthetist|` +
		`psychologist|counsell?or|social worker)|(left|transferred) to (the )?(theatre|theater|x-?ray))\W*$`)
	// amount looks like a date, but for its unit: "2-3 days", "1/2 tab".
	amount = regexp.MustCompile(`(^| )(\d{1,3}-\d{1,3} ?(days|weeks|wks|months|h|hrs|hours|jours|semaines|dias|semanas|horas|times)|` +
		`\d{1,4}[-/]\d{1,4} ?(tabs?|tablets?|caps|puffs|drops|mg|ml))\b`)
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
	deathHeading = regexp.MustCompile(`\b(` + deathWords + `|dod)\b`)
	aliveHeading = regexp.MustCompile(`^(alive|vivant|vivo)$`)
	// statusHeading is of a column that may say anything, and so may say that.
	statusHeading = regexp.MustCompile(`\b(status|statut|estado|etat|condition|devenir|evolution|evolucion|desenlace)\b`)
	// otherStatus is the heading of one that is not the patient's own in the hospital.
	otherStatus = regexp.MustCompile(`\b(care ?giver|carer|guardian|legal|tetanus|vaccin\w*|immuni[sz]ation|insurance)\b`)
	// noDeath is what a living patient has under DOD.
	noDeath = regexp.MustCompile(`^(not applicable|n\.a\.?|null|living|still in hospital|n/a \(alive\))$`)
	// onlyStatus is not of a marriage or a limb, so that D may be for died or discharged.
	onlyStatus = regexp.MustCompile(`^((patient|vital|current|final|discharge) )?status$`)
)

func isOutcomeHeading(heading string) bool {
	rest, ofDate := withoutForm(heading)
	return outcomeHeading.MatchString(rest) || ofDate && leavingDay.MatchString(rest)
}

// cellWords folds a cell, and reads the underscores of a form's code as spaces.
func cellWords(cell string) string {
	return strings.TrimSpace(strings.ReplaceAll(words.Fold(cell), "_", " "))
}

func saysLeft(said string) bool {
	return hasLeft.MatchString(said) && !withinHospital.MatchString(said)
}

func isLeftCode(cell string) bool {
	code := words.Fold(cell)
	return leftCode.MatchString(code) && code != "homeless"
}

// mayBeCodeForLeft is for a cell of a status that does not say so plainly.
func mayBeCodeForLeft(heading, said string) bool {
	if notLeaving.MatchString(heading) || otherStatus.MatchString(heading) {
		return false
	}
	if code := codedLeft.FindStringSubmatchIndex(said); code != nil {
		return !notTheirDeath.MatchString(said[code[2]:code[3]]) && saysLeft(said[code[4]:])
	}
	if at := laterDeath.FindStringIndex(said); at != nil {
		return !notTheirDeath.MatchString(said[:at[0]]) && !notLeaving.MatchString(said[:at[0]])
	}
	return said == "d" && onlyStatus.MatchString(heading)
}

// mayBeDeath is for a cell under a heading of death that is not known. DOD may also be a date of discharge.
func mayBeDeath(heading, said string) bool {
	if plain, _ := plainHeading(heading); plain == "dod" {
		return !isBlank(outcome, said) && !slices.Contains(inCare, said) && !noDeath.MatchString(said)
	}
	return deathHeading.MatchString(headingWords(heading)) && slices.Contains(undecided, said)
}

// hasDate takes any numbers that could be one for a date of death.
func hasDate(heading, said string) bool {
	if !deathHeading.MatchString(heading) {
		said = amount.ReplaceAllString(said, " ")
	}
	return dated.MatchString(said)
}

func leftError(cell string) error {
	return fmt.Errorf("%q says that this patient has left, and only patients in care are brought in", cell)
}

// checkInCare keeps someone who has left from being put on a ward's board.
func checkInCare(heading, cell string) error {
	words := headingWords(heading)
	ofDeath := deathHeading.MatchString(words)
	switch said := cellWords(cell); {
	case ofDeath && (strings.HasSuffix(said, " ward") || said == "in hospital") && strings.HasPrefix(words, "place "):
		return leftError(cell)
	case slices.Contains(inCare, said), slices.Contains(undecided, said) && !ofDeath:
		return nil
	case saysLeft(said) || isLeftCode(cell) || slices.Contains(yesWords, said) || strings.ContainsFunc(said, unicode.IsDigit):
		return leftError(cell)
	}
	return fmt.Errorf("%q is not understood; leave it empty for a patient who is in care", cell)
}

// checkMayHaveLeft does the same for a column that is not known.
func checkMayHaveLeft(heading, cell string) error {
	words := headingWords(heading)
	rest, _ := withoutForm(heading)
	said := cellWords(cell)
	leaving := leavingHeading.MatchString(words)
	status := statusHeading.MatchString(words)
	switch {
	case status && (saysLeft(said) || isLeftCode(cell)):
		return leftError(cell)
	case status && mayBeCodeForLeft(words, said):
		return fmt.Errorf("%q may say that this patient has left; if it does not, write it in other words", cell)
	case leaving && notLeaving.MatchString(words):
	case (leaving || status) && sheet.IsDitto(cell):
		return dittoError(cell)
	case leaving && (saysLeft(said) || slices.Contains(yesWords, said) || hasDate(words, said)), mayBeDeath(heading, said),
		aliveHeading.MatchString(rest) && (saysLeft(said) || slices.Contains(noWords, said)):
		return fmt.Errorf("%q may say that this patient has left; if it does not, give the column another heading", cell)
	}
	return nil
}
