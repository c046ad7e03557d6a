package patientlist

import (
	"fmt"
	"regexp"
	"slices"
)

var (
	asksIfPregnant = regexp.MustCompile(`^(is |currently )?(pregnant|pregnancy|pregnancy status|enceinte|grossesse|embarazada|embarazo|حامل)$`)
	// speaksOfPregnancy also fits headings under which a yes may mean something else, such as "Pregnancy test done".
	speaksOfPregnancy = regexp.MustCompile(`\b(pregnant|pregnancy|preg|gestation|gestational|enceinte|grossesse|embarazada|embarazo|gestante)\b|^حامل$`)
)

// isPregnant reads a cell in a column about pregnancy.
func (r rowReader) isPregnant(column Column, cell string) (bool, error) {
	said := cellWords(cell)
	switch {
	case isBlank(pregnant, cell), slices.Contains(noWords, said), said == "not pregnant":
		return false, nil
	case said == "pregnant", slices.Contains(yesWords, said) && (column.chosen || asksIfPregnant.MatchString(column.subject)):
		return true, nil
	}
	answer := r.askAbout(column, cell, "Is such a patient pregnant?", "yes", "no")
	if answer == "" {
		return false, fmt.Errorf("%q needs an answer: is this patient pregnant", cell)
	}
	return answer == "yes", nil
}

// notePregnancy has a pregnant patient's registration tick the daily report's item, as the app's form would.
func (r rowReader) notePregnancy(p *Patient, column Column, cell string) error {
	yes, err := r.isPregnant(column, cell)
	if yes {
		p.Fields[pregnant] = "yes"
		p.pregnancyItem = r.site.PregnancyItem
	}
	return err
}
