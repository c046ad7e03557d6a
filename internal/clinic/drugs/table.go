package drugs

import (
	"cmp"
	_ "embed" // for the built-in tables
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/phrase"
)

var (
	// DefaultClasses is the table of classes of a site that has not set its own.
	//go:embed classes.txt
	DefaultClasses string
	// EmptySiteTable is the table of drugs of a site that has not set its own. It only explains the format.
	//go:embed site.txt
	EmptySiteTable string
)

// A Table is what a site knows of drugs: their names, their classes and their maximum doses. It is safe for concurrent use.
type Table struct {
	// Names are all the names in the table, as a form offers them.
	Names []string

	source   [2]string
	generics map[string]string    // the key of each drug, by the spellingKey of each of its names
	listings map[string][]listing // the same names, by their first words
	newWords map[string][]string  // of each of a site's drugs, the words that are of no built-in drug
	// variants has, for a drug such as adrenaline, the site's drugs that have it, such as "adrenaline 1:1000".
	variants   map[string][]string
	rows       map[string]contents // what the title of each of a site's drugs has in it
	limits     map[string][]limit
	otherNames []otherName
	classes    []class

	ceilings    map[string][]ceiling // the formulary's, by drug
	intervals   map[string]float64   // the formulary's shortest, in hours, by drug
	listedWords []listedWord
	siteDrugs   []string // the titles of the site's rows
	// clash is the first name that the table gave to a second drug. The later drug has it.
	clash error

	mu   sync.Mutex
	read map[string]*name // remembered, since a site writes few names very many times
}

// A class is a group of drugs that may share an allergy.
type class struct {
	title   string
	members [][]string // the words of each name, the title among them
}

// The built-in table is remembered apart, or a process that has one site with it and one without would parse for every fold.
var builtInTable, lastTable atomic.Pointer[Table]

// CheckSiteTable says what is wrong with a table of drugs that a site is about to set. It is stricter than ParseTable,
// which must read a table that was set before the formulary had one of its names.
func CheckSiteTable(drugs string) error {
	if err := checkIsOfDrugs(drugs); err != nil {
		return err
	}
	t, err := ParseTable(drugs, "")
	if err != nil {
		return err
	}
	return t.clash
}

// ParseTable reads a site's drugs, which add to the formulary, and its classes, which replace the built-in ones
// unless they are empty. It remembers its last result, so every fold can call it.
func ParseTable(drugs, classes string) (*Table, error) {
	source := [2]string{drugs, classes}
	last := &lastTable
	if source == [2]string{} {
		last = &builtInTable
	}
	if t := last.Load(); t != nil && t.source == source {
		return t, nil
	}
	t := &Table{
		source: source, generics: map[string]string{}, listings: map[string][]listing{}, newWords: map[string][]string{},
		variants: map[string][]string{}, rows: map[string]contents{}, limits: map[string][]limit{}, read: map[string]*name{},
		ceilings: map[string][]ceiling{}, intervals: map[string]float64{},
	}
	err := t.eachLine(formulary, t.addFormularyDrug)
	clear(t.newWords) // each built-in drug is its own, and is known to the classes
	clear(t.variants)
	clear(t.rows)
	err = cmp.Or(err, t.eachLine(drugs, t.addSiteDrug), t.eachLine(cmp.Or(classes, DefaultClasses), t.addClass))
	if err != nil {
		return nil, err
	}
	slices.Sort(t.Names)
	last.Store(t)
	return t, nil
}

// HasClasses reports whether the table has any class.
func (t *Table) HasClasses() bool { return len(t.classes) > 0 }

// eachLine reads the lines that are neither blank nor comments.
func (t *Table) eachLine(text string, read func(line string) error) error {
	for number, line := range words.TableLines(text) {
		onLine := func(err error) error {
			return phrase.Error("table.line", "number", number, "problem", phrase.OfError(err))
		}
		hadClash := t.clash != nil
		if err := read(line); err != nil && !words.MayBeUnchecked(text) { // or no chart would open
			return onLine(err)
		}
		if t.clash != nil && !hadClash {
			t.clash = onLine(t.clash)
		}
	}
	return nil
}

// titleAndList splits text such as "opioids: morphine, fentanyl".
func titleAndList(text string) (title string, list []string) {
	title, rest, _ := strings.Cut(text, ":")
	for item := range strings.FieldsFuncSeq(rest, func(r rune) bool { return strings.ContainsRune(",;،，", r) }) {
		if spellingKey(item) != "" {
			list = append(list, strings.TrimSpace(item))
		}
	}
	return strings.TrimSpace(title), list
}

// addDrug reads a line such as "morphine: oramorph | 10 mg IV | 60 mg/day".
func (t *Table) addDrug(line string) error {
	columns := strings.Split(line, "|")
	title, others := titleAndList(columns[0])
	key, qualified := t.keyOfRow(title)
	for _, written := range append(others, title) {
		switch known := t.generics[spellingKey(written)]; {
		case key == "" || strings.ContainsAny(written, ",;\t") || hasAmount(written):
			return fmt.Errorf("“%s” is not a drug's name; write “name: other name, other name | maximum | maximum”", written)
		case qualified && written == title:
			t.Names = append(t.Names, written) // "morphine IV" is not another name for all morphine
		case known == "":
			t.list(written, key)
			t.Names = append(t.Names, written)
			t.addListedWord(written)
		case known != key:
			t.clash = cmp.Or(t.clash, fmt.Errorf("“%s” is already the name of another drug", written))
			t.list(written, key)
		}
	}
	for _, written := range others {
		if len(mannerOf(title, "").stated) > 0 && spellingKey(written) != key {
			t.otherNames = append(t.otherNames, otherName{spellingKey(written), title})
		}
	}
	for _, column := range columns[1:] {
		l, err := parseLimit(strings.TrimSpace(column))
		if err != nil {
			return err
		}
		l.row, l.manner = title, mannerOf(title, "")
		t.limits[key] = append(t.limits[key], l)
	}
	return nil
}

// list makes a name one drug's, and no other's.
func (t *Table) list(written, key string) {
	spelt := strings.Fields(spellingKey(written))
	others := slices.DeleteFunc(t.listings[spelt[0]], func(l listing) bool { return slices.Equal(l.words, spelt) })
	t.listings[spelt[0]] = append(others, listing{spelt, key})
	t.generics[spellingKey(written)] = key
}

func (t *Table) addSiteDrug(line string) error {
	head, _, _ := strings.Cut(line, "|")
	title, _ := titleAndList(head)
	t.siteDrugs = append(t.siteDrugs, title)
	return t.addDrug(line)
}

// Unclassed gives the site's own drugs that are in no class, so that an allergy to another drug cannot be checked against them.
func (t *Table) Unclassed() []string {
	return slices.DeleteFunc(slices.Clone(t.siteDrugs), func(title string) bool { return t.classed(t.drug(title)) })
}

// HasMaximums reports whether the site has set any maximum dose.
func (t *Table) HasMaximums() bool { return len(t.limits) > 0 }

// keyOfRow gives the drug that a row is for. It is a listed one if the row only qualifies that, as "Ketamine inj." and
// "epinephrine (adrenaline)" do. Otherwise it is a new drug.
func (t *Table) keyOfRow(title string) (key string, qualified bool) {
	if key := t.generics[spellingKey(title)]; key != "" {
		return key, false
	}
	has := t.contentsOf(title)
	if len(has.drugs) == 1 && len(has.rest) == 0 {
		return has.drugs[0], true
	}
	key = spellingKey(title)
	t.newWords[key], t.rows[key] = slices.Clone(has.rest), has
	for _, base := range has.drugs {
		t.newWords[key] = append(t.newWords[key], t.newWords[base]...)
	}
	for _, base := range has.measured() {
		t.variants[base] = append(t.variants[base], key)
	}
	slices.Sort(t.newWords[key])
	t.newWords[key] = slices.Compact(t.newWords[key])
	return key, false
}

// addClass reads a line such as "opioids: morphine, fentanyl". The title of an earlier class stands for all its members.
func (t *Table) addClass(line string) error {
	title, members := titleAndList(line)
	if spellingKey(title) == "" || len(members) == 0 {
		return fmt.Errorf("“%s” is not a class, a colon and its drugs, such as “opioids: morphine, fentanyl”", line)
	}
	added := class{title: title}
	t.addListedWord(title)
	t.addListedWord(strings.TrimSuffix(title, "s"))
	for _, member := range append(members, title) {
		if i := slices.IndexFunc(t.classes, func(c class) bool { return spellingKey(c.title) == spellingKey(member) }); i >= 0 {
			added.members = append(added.members, t.classes[i].members...)
		} else { // in the singular too, since "macrolides" must match "macrolide"
			added.members = append(added.members, identifyingWords(member), identifyingWords(strings.TrimSuffix(strings.ToLower(member), "s")))
		}
	}
	slices.SortFunc(added.members, slices.Compare)
	added.members = slices.CompactFunc(added.members, slices.Equal)
	t.classes = append(t.classes, added)
	return nil
}

// name looks up a name as somebody wrote it.
func (t *Table) name(written string) *name {
	const mostRemembered, longestRemembered = 4096, 256
	t.mu.Lock()
	defer t.mu.Unlock()
	if n := t.read[written]; n != nil {
		return n
	}
	n := t.lookUp(written)
	if n.slips = t.slipsIn(n); len(n.slips) > 0 {
		n.meant = t.lookUp(strings.Join(n.slips, " "))
	}
	if len(t.read) == mostRemembered {
		clear(t.read)
	}
	if len(written) <= longestRemembered {
		t.read[n.written] = n
	}
	return n
}

// lookUp takes a name as it is spelt.
func (t *Table) lookUp(written string) *name {
	key := spellingKey(written)
	n := &name{
		written: strings.Clone(written), key: cmp.Or(t.generics[key], key), listed: t.generics[key] != "",
		words: meantWords(written), contents: t.contentsOf(written),
	}
	for _, drug := range n.measured() {
		n.counted = append(append(n.counted, drug), t.rows[drug].measured()...)
	}
	if len(n.counted) == 0 {
		n.counted = []string{n.key}
	}
	for _, drug := range n.drugs {
		for _, generic := range append([]string{drug}, t.rows[drug].drugs...) {
			n.words = append(n.words, slices.DeleteFunc(strings.Fields(generic), isQualifier)...)
		}
	}
	slices.Sort(n.words)
	n.words = slices.Compact(n.words)
	for _, c := range t.classes {
		for _, member := range c.members {
			if n.includes(member) {
				n.classes, n.classWords = append(n.classes, c.title), append(n.classWords, member...)
			}
		}
	}
	n.classes = slices.Compact(n.classes)
	return n
}

// drug is name, for a drug. A very long name is cut short, so that comparing two costs little.
func (t *Table) drug(written string) *name {
	const longest = 8 * record.LeastReach
	return t.name(written[:min(len(written), longest)])
}
