package clinic

import (
	_ "embed" // for the table
	"fmt"
	"slices"
	"strings"
)

// DefaultDrugClasses is the table of a site that has not set its own.
//
//go:embed drug_classes.txt
var DefaultDrugClasses string

// DrugClasses says which drugs may share an allergy.
type DrugClasses []drugClass

type drugClass struct {
	name    string
	members [][]string // the words of each name, the class's own among them
}

// ParseDrugClasses reads lines such as "opioids: morphine, fentanyl". A line that starts with # is a comment.
func ParseDrugClasses(table string) (DrugClasses, error) {
	var classes DrugClasses
	for i, line := range strings.Split(strings.TrimPrefix(table, "\ufeff"), "\n") {
		line = strings.TrimSpace(line)
		if line == "" || line[0] == '#' {
			continue
		}
		name, list, _ := strings.Cut(line, ":")
		drugs := strings.FieldsFunc(list, func(r rune) bool { return strings.ContainsRune(",;،，", r) })
		if len(drugWords(name)) == 0 || len(drugs) == 0 {
			return nil, fmt.Errorf("line %d is not a class, a colon and its drugs, such as “opioids: morphine, fentanyl”", i+1)
		}
		class := drugClass{name: strings.TrimSpace(name)}
		for _, drug := range append(drugs, name) {
			class.members = append(class.members, classes.expand(drug)...)
		}
		classes = append(classes, class)
	}
	return classes, nil
}

// expand gives the members of the class with a name or, if there is none, the name itself.
func (classes DrugClasses) expand(name string) [][]string {
	for _, class := range classes {
		if spellingKey(class.name) == spellingKey(name) {
			return class.members
		}
	}
	words := drugWords(name)
	if len(words) == 0 {
		return nil
	}
	last := len(words) - 1
	words[last] = withoutFinalE(strings.TrimSuffix(words[last], "s")) // "macrolides" must match "macrolide"
	return [][]string{words}
}

func (c drugClass) has(name string) bool {
	words := withGenerics(drugWords(name))
	return slices.ContainsFunc(c.members, func(member []string) bool {
		return !slices.ContainsFunc(member, func(word string) bool { return !slices.Contains(words, word) && !mentions(words, word) })
	})
}

// clash reports whether a drug may harm someone who is allergic to a substance. If that is by class, it names the class.
func (classes DrugClasses) clash(drug, substance string) (class string, clashes bool) {
	if alike(drug, substance) {
		return "", true
	}
	for _, c := range classes {
		if c.has(drug) && c.has(substance) {
			return c.name, true
		}
	}
	return "", false
}
