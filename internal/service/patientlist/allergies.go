package patientlist

import (
	"regexp"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
)

var (
	// example ends a heading with a hint of what to write.
	example          = regexp.MustCompile(`(?i)\b(e\.? ?g\b|for example|such as|p\. ?ex\b|p\. ?ej\b|por ejemplo|par ex).*`)
	allergyHeading   = regexp.MustCompile(`all?erg|حساسيه`)
	noAllergyHeading = regexp.MustCompile(`^(no[nt]?|sans|sin|sem)(known|all?erg)|^nodrug|all?erg[a-z]*free(yn|yesno)?$`)
)

// Words of headings and cells, as clinic.Fold gives them.
var (
	// anyAllergy are the words of a heading that name no substance.
	anyAllergy = strings.Fields("y n o s yes no oui non si any known other drug drugs medication medications medicine medicines food " +
		"to of or and if has is the free text list specify please details detail type history patient pt s " +
		"a aux la de connue connues medicamenteuse medicamenteuses alimentaire alimentaires conocida conocidas medicamentos alimentos")
	// aboutAllergies are the words of a heading that asks something else than what a patient is allergic to.
	aboutAllergies = strings.Fields("checked asked verified reviewed confirmed recorded documented tested test band bracelet alert status " +
		"reaction reactions severity severe")
	yesWords = strings.Fields("y yes x true 1 1.0 + pos positive allergic oui o vrai si s sim verdadero نعم ✓ ✔ √ ☑")
	noWords  = append(strings.Fields("n no false 0 0.0 neg negative denied denies non faux aucune ninguna niega nao falso لا"),
		"not allergic", "no allergy", "no allergies", "no known", "no known allergy", "no known drug allergies", "nil known")
)

// readAllergy keeps what a heading adds to its cell, as "Penicillin allergy" does to "Yes".
func readAllergy(heading, cell string) (meaning, value string) {
	answer := strings.Trim(words.Fold(cell), " .")
	no := slices.Contains(noWords, answer) || !namesAnAllergy(cell)
	yes := slices.Contains(yesWords, answer)
	named := slices.DeleteFunc(strings.FieldsFunc(example.ReplaceAllString(heading, ""), isNoLetter), func(word string) bool {
		return allergyHeading.MatchString(words.Fold(word)) || slices.Contains(anyAllergy, words.Fold(word))
	})
	whole := strings.ReplaceAll(heading, ";", ",") + ": " + cell
	switch {
	case len(named) == 0 && yes:
		return allergies, "not named (" + whole + ")"
	case len(named) == 0 && no && namesAnAllergy(cell): // the chart would take the N for a substance
		return allergies, "none"
	case len(named) == 0:
		return allergies, cell
	case no:
		return note, whole
	case yes && !slices.ContainsFunc(named, func(word string) bool { return slices.Contains(aboutAllergies, words.Fold(word)) }):
		return allergies, strings.Join(named, " ")
	case !yes && !allergyHeading.MatchString(words.Fold(heading)): // the operator has said that this column has allergies
		return allergies, cell
	}
	return allergies, whole
}

func isNoLetter(r rune) bool { return !unicode.IsLetter(r) && !unicode.IsMark(r) }

// namesAnAllergy is false of the cells that a chart reads as none, such as NKDA.
func namesAnAllergy(cell string) bool {
	return len((&Patient{Fields: map[string]string{allergies: cell}}).allergies()) > 0
}
