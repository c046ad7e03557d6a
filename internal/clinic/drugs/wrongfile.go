package drugs

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"lifeboat/internal/clinic/words"
)

// Nearly any text can be read as a table of drugs or of classes. This file tells when one is plainly something else.

// checkIsOfDrugs refuses an export, a list of beds, or a list of people.
func checkIsOfDrugs(table string) error {
	rows, people := 0, 0
	plain := true
	for number, line := range words.TableLines(table) {
		head, _, _ := strings.Cut(line, "|")
		title, others := titleAndList(head)
		noLetters := func(name string) bool { return !strings.ContainsFunc(name, unicode.IsLetter) }
		switch {
		case strings.ContainsAny(head, "{}") || strings.HasPrefix(head, "<"):
			return fmt.Errorf("line %d: this reads as an export or a program's file, and not as a table of drugs", number)
		case len(others) > 0 && !slices.ContainsFunc(others, func(name string) bool { return !noLetters(name) }):
			return fmt.Errorf("line %d: this reads as a list of beds or numbers, and not as a drug's names", number)
		case len(strings.Fields(title)) > 1:
			people++
		}
		rows++
		plain = plain && title == line && !IsListed(title)
	}
	if plain && people > 1 && 2*people > rows {
		return errors.New("this reads as a list of people, since it has no known drug and no maximum; if they are drugs, put a colon after one")
	}
	return nil
}

// IsListed reports whether a name has a drug of the built-in formulary in it.
func IsListed(name string) bool {
	builtIn, _ := ParseTable("", "") // the tests read it
	return len(builtIn.contentsOf(name).drugs) > 0
}

// MaximumsDropped counts the maximum doses that one site's table has and the next lacks. One that only changes is not counted.
func MaximumsDropped(present, next string) (dropped int) {
	before, errBefore := ParseTable(present, "")
	after, errAfter := ParseTable(next, "")
	if errBefore != nil || errAfter != nil {
		return 0
	}
	for drug, limits := range before.limits {
		dropped += max(0, len(limits)-len(after.limits[drug]))
	}
	return dropped
}
