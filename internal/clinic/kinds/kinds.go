// Package kinds defines each kind of record, with one descriptor for each in the folder descriptors.
//
// A descriptor is data. It says who keeps and is sent the kind, how it bears on a stay and a referral, and what its fields
// are. A plain kind's also has its form, its line and its FHIR mapping, and so needs no code. A kind with rules, such as an
// order, lists only the fields that are checked like any other's, and the package with its rules reads the rest.
// docs/internals/kinds.md says how to add one.
//
// It keeps these invariants:
//
//  1. No descriptor has a default for who keeps it or who is sent it.
//  2. A descriptor with a name that this package does not know, or that names a field which it lacks, is refused.
//  3. Descriptors do not change once they are loaded.
package kinds

import (
	"embed"
	"fmt"
	"slices"
	"strings"
)

// A Descriptor defines a kind of record.
type Descriptor struct {
	Kind   string  `json:"kind"` // the name of its file
	Keep   Keep    `json:"keep"`
	Send   Send    `json:"send"`
	Traits []Trait `json:"traits,omitempty"`
	// Noun is set if the messages kind.one and kind.many have a word for the kind. A count lists the lowest first.
	Noun int `json:"noun,omitempty"`
	// Report has the sources of the daily report's items that a record of the kind can tick.
	Report   []string `json:"report,omitempty"`
	Referral Referral `json:"referral,omitzero"`
	Fields   []Field  `json:"fields,omitempty"`
	Form     *Form    `json:"form,omitempty"`
	Line     *Line    `json:"line,omitempty"`
	List     *List    `json:"list,omitempty"`
	FHIR     FHIR     `json:"fhir,omitzero"`
}

// Keep says how much of a kind phones keep, and a long chart is read with.
type Keep string

// The ways to be kept.
const (
	Essential Keep = "essential" // a rebuild fetches it first, and every phone keeps it while its chart is in use
	Whole     Keep = "whole"     // a chart is worked out from every one, however old
	Loose     Keep = "loose"     // a very long chart is read with only its latest, and an early one waits for no large one
	Recent    Keep = "recent"    // it soon stops mattering: a ward keeps the latest, and other wards none
)

// Send says which apps a relay passes a patient's record to.
type Send string

// The audiences.
const (
	Everyone Send = "everyone" // it can change who is in care, or under which name
	Ward     Send = "ward"     // those that have the patient on their board
	Doses    Send = "doses"    // the same, on a topic of their own, so that they never crowd out an allergy
	Readers  Send = "readers"  // those that have the chart open
)

// A Trait is something that is true of every record of a kind.
type Trait string

// The traits.
const (
	Presence     Trait = "presence"     // it is care that needs the patient to be here, so after a discharge it may be a return
	Places       Trait = "places"       // a chart that lacks one cannot say whether its patient is in care, or where
	AsksStay     Trait = "asks_stay"    // after a discharge, its form asks which stay it is in
	Measured     Trait = "measured"     // it is in a stay's flowsheet, where a doubtful clock could put it in the wrong stay's
	Routine      Trait = "routine"      // one more on a chart in use changes neither that it is, nor its ward
	Outlasts     Trait = "outlasts"     // a chart that is too large to read whole gives it up last
	Bulky        Trait = "bulky"        // it can be large, and an early chart waits for no large one
	Quiet        Trait = "quiet"        // a form that is open on its chart is not told of it
	Procedure    Trait = "procedure"    // it may be a FHIR Procedure, which counts for nothing if it was not done
	Withdrawable Trait = "withdrawable" // it may be a FHIR resource that its own system has entered in error
	Exact        Trait = "exact"        // only Lifeboat writes it, so another spelling is another kind
)

// A Referral says what another site is sent. With none, that site can read the record, and it counts for nothing there.
type Referral struct {
	Travels Travel `json:"travels"`
	// Fields are the only ones that a Restated record may bring.
	Fields []string `json:"fields,omitempty"`
}

// Travel is how a record becomes the receiving site's own.
type Travel string

// The ways to travel.
const (
	AsWritten Travel = "whole"    // each of the latest stay's, or of a List's, with all its fields
	Restated  Travel = "restated" // what the kind's rules make of it
)

// Is reports whether the kind has a trait.
func (d *Descriptor) Is(trait Trait) bool { return slices.Contains(d.Traits, trait) }

// Lasts reports whether the kind is of care that has a start and an end of its own.
func (d *Descriptor) Lasts() bool { return d.Field("start") != nil && d.Field("end") != nil }

// Field gives the field with a name, or nil.
func (d *Descriptor) Field(name string) *Field {
	for i := range d.Fields {
		if d.Fields[i].Name == name {
			return &d.Fields[i]
		}
	}
	return nil
}

//go:embed descriptors/*.json
var files embed.FS

// All has every descriptor, in order of kind.
var All, byKind = load()

// other stands for each kind that has no descriptor, such as another system's own.
var other = &Descriptor{Keep: Loose, Send: Ward}

func load() (all []*Descriptor, byKind map[string]*Descriptor) {
	byKind = map[string]*Descriptor{}
	entries, _ := files.ReadDir("descriptors") // it is part of the binary
	for _, entry := range entries {
		text, _ := files.ReadFile("descriptors/" + entry.Name())
		d, err := Parse(strings.TrimSuffix(entry.Name(), ".json"), text)
		if err != nil {
			panic(fmt.Errorf("descriptors/%s: %w", entry.Name(), err))
		}
		all, byKind[d.Kind] = append(all, d), d
	}
	return all, byKind
}

// Of gives the descriptor of a kind, as record.KindOf spells it. A kind with none is Loose, is sent to its Ward, and has nothing else.
func Of(kind string) *Descriptor {
	if d := byKind[kind]; d != nil {
		return d
	}
	return other
}

// Where names the kinds whose descriptors pass a test.
func Where(test func(*Descriptor) bool) (names []string) {
	for _, d := range All {
		if test(d) {
			names = append(names, d.Kind)
		}
	}
	return names
}

// With names the kinds that have a trait.
func With(trait Trait) []string { return Where(func(d *Descriptor) bool { return d.Is(trait) }) }
