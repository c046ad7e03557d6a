package kinds

import (
	"strings"

	"lifeboat/internal/model/phrase"
)

// A Field is one value of a record.
type Field struct {
	Name  string `json:"name"`
	Type  Type   `json:"type"`
	Alias string `json:"alias,omitempty"` // is read if the field itself is absent

	// Label is beside its box on a form. Said is its name in a sentence: a line, a doubt or an export.
	Label Label `json:"label,omitempty"`
	Said  Label `json:"said,omitempty"`
	// NamedBy is the field that has this one's name, as a test's name goes with its result. A form wants both or neither.
	NamedBy string `json:"named_by,omitempty"`

	Required bool `json:"required,omitempty"` // by its form; nothing that is written is ever refused for it
	Crucial  bool `json:"crucial,omitempty"`  // its line says so if it comes as an object or a list
	Rows     int  `json:"rows,omitempty"`     // the height of a Text's box

	Options []string `json:"options,omitempty"` // of a Choice
	// Terms is the field under which the catalogues have a word for each value. See phrase.Term.
	Terms string `json:"terms,omitempty"`
	// OptionLabels, with an option after it, is the key of a longer label for the form.
	OptionLabels string `json:"option_labels,omitempty"`

	Unit    string   `json:"unit,omitempty"` // follows its number in a line
	UCUM    string   `json:"ucum,omitempty"` // the code of its unit
	Likely  *Range   `json:"likely,omitempty"`
	Balance *Balance `json:"balance,omitempty"`
	Sign

	LOINC string `json:"loinc,omitempty"`
	// Element is the part of the FHIR resource that has its value as text. Several fields may share one.
	Element string `json:"element,omitempty"`
}

// A Type is what a field holds. The first eight are named as the items of a FHIR Questionnaire are.
type Type string

// The types.
const (
	String    Type = "string"
	Text      Type = "text" // of several lines
	Decimal   Type = "decimal"
	Quantity  Type = "quantity" // a number that is typed with its unit, and kept as text
	DateTime  Type = "dateTime"
	Choice    Type = "choice"
	Boolean   Type = "boolean"
	Reference Type = "reference" // the id of the record that this one acts on
	Identity  Type = "identity"  // the same, for one that may have come from another site. See record.Identity.

	// Named holds results by the names of their tests, for those that have no field. Only a kind's own form can fill it in.
	Named Type = "named"

	// Only a kind's own rules can read these, and no plain form has them.
	Order      Type = "order"
	BloodGroup Type = "bloodGroup"
	Expiry     Type = "expiry"
)

// A Range is where a number lies unless a finger slipped. It is wide: it does not judge a patient.
type Range struct {
	Least float64 `json:"least"`
	Most  float64 `json:"most"`
}

// A Balance makes a field a volume in ml that counts in its stay's fluid balance.
type Balance struct {
	Route string `json:"route"` // a term under "fluid"
	Out   bool   `json:"out,omitempty"`
}

// A Sign is what only the fields of vital signs have.
type Sign struct {
	Scored   bool               `json:"scored,omitempty"`   // an early warning score can take it
	Capped   bool               `json:"capped,omitempty"`   // its scale ends at a healthy Most, so a higher number is no reading at all
	Suffixes []string           `json:"suffixes,omitempty"` // what may be written after the number, in small letters
	Words    map[string]float64 `json:"words,omitempty"`    // the readings that are written as no number
}

// A Label is the key of a message in the catalogues, which have it in every language and which a site may reword.
// Any other text is shown as it is written. The engine can say only the keys that begin with "engine." or "term.".
type Label string

// Phrase gives what the label says. Its arguments are those of phrase.Say, after the code.
func (l Label) Phrase(namesAndValues ...any) phrase.Phrase {
	if code, isMessage := strings.CutPrefix(string(l), phrase.Area); isMessage {
		return phrase.Coded(code, namesAndValues...)
	}
	if term, isTerm := strings.CutPrefix(string(l), phrase.TermCode+"."); isTerm {
		field, code, _ := strings.Cut(term, ".")
		return phrase.Term(field, code)
	}
	return phrase.Plain(string(l))
}
