package drugs

import (
	"cmp"
	"slices"
	"strings"
)

// A form is a way in which a drug is made up or given, such as tablets.
type form struct {
	words  []string // the first is its name
	routes []string // those that it can be given by, if that is known
}

var forms = []form{
	{spellings("injection inj injectable amp ampoule vial inyectable inyección حقن حقنة"), []string{"IV", "IM", "SC", "IO"}},
	{spellings("tablets tablet tab tabs comprimé comprimés comprimido comprimidos таблетки أقراص"), []string{"oral", "NG", "SL"}},
	{spellings("capsules capsule cap caps gélule"), []string{"oral", "NG"}},
	{spellings("syrup suspension elixir sirop jarabe شراب"), []string{"oral", "NG"}},
	{spellings("suppository suppositories supp suppositoire supositorio"), []string{"PR"}},
	{spellings("nebulised nebulized nebuliser nebulizer neb nebs inhaler"), []string{"inhaled"}},
	{spellings("solution розчин"), nil},
	{spellings("powder"), nil},
	{spellings("infusion drip"), nil},
	{spellings("bolus"), nil},
	{spellings("pca"), nil},
}

func formOf(word string) (form, bool) {
	if i := slices.IndexFunc(forms, func(f form) bool { return slices.Contains(f.words, word) }); i >= 0 {
		return forms[i], true
	}
	return form{}, false
}

// A manner is what a dose, or the title of a table's row, says of how its drug is given.
type manner struct {
	stated []string // the names of its forms, and the code of its route
	forms  []string // those forms that rule each other out, as tablets and syrup do, and a bolus and an injection do not
	routes []string // those that it allows, or none if it allows any
}

// mannerOf reads a drug's name and its route, which may be empty.
func mannerOf(drug, route string) (m manner) {
	for _, word := range spellings(drug) {
		if f, found := formOf(word); found {
			m.stated, m.routes = append(m.stated, f.words[0]), append(m.routes, f.routes...)
			if f.routes != nil {
				m.forms = append(m.forms, f.words[0])
			}
		}
	}
	if code, _ := parseRoute(cmp.Or(route, drug)); code != "" {
		m.stated, m.routes = append(m.stated, code), []string{code}
	} else if route != "" {
		m.routes = nil
	}
	return m
}

// mannerGiven reads how a dose is given. A row's other name, as in "paracetamol syrup: Pamol", says what its title does,
// unless the dose names its own form.
func (t *Table) mannerGiven(drug *name, route string) manner {
	if own := mannerOf(drug.written, route); len(own.forms) > 0 {
		return own
	}
	inName, _ := parseRoute(drug.written)
	return mannerOf(drug.written+" "+strings.Join(t.rowsNamedBy(drug), " "), cmp.Or(route, inName))
}

// rowsNamedBy gives the titles of the rows whose other names a drug's name has.
func (t *Table) rowsNamedBy(drug *name) (titles []string) {
	spelt := " " + spellingKey(drug.written) + " "
	for _, other := range t.otherNames {
		if strings.Contains(spelt, " "+other.key+" ") {
			titles = append(titles, other.title)
		}
	}
	return titles
}

// An otherName is one that a site gave to a row whose title has a form or a route.
type otherName struct{ key, title string }

// ofOtherForm reports whether both name a form, and share none.
func (m manner) ofOtherForm(other manner) bool {
	shared := func(form string) bool { return slices.Contains(other.forms, form) }
	return len(m.forms) > 0 && len(other.forms) > 0 && !slices.ContainsFunc(m.forms, shared)
}

// An aptness says how well a row describes a dose.
type aptness int

const (
	otherManner aptness = iota
	mayBeItsManner
	itsManner
)

// aptnessOf compares a row's manner with a dose's.
func aptnessOf(row, given manner) aptness {
	allowed := func(route string) bool {
		return len(given.routes) == 0 || slices.Contains(given.routes, route) || slices.Contains(given.routes, dosedAlike[route])
	}
	unstated := func(word string) bool { return !slices.Contains(given.stated, word) }
	switch {
	case len(row.routes) > 0 && !slices.ContainsFunc(row.routes, allowed):
		return otherManner
	case len(row.stated) > 0 && !slices.ContainsFunc(row.stated, unstated):
		return itsManner
	case len(row.stated) > 0 && len(row.routes) == 0:
		return otherManner
	}
	return mayBeItsManner
}
