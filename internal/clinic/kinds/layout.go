package kinds

// A Form lays out a kind's fields for the app, whose forms/plain.js draws it.
type Form struct {
	Title  Label `json:"title"`
	Button Label `json:"button,omitempty"` // if that differs from the title
	// Buttons has the form's place among the buttons of each screen that opens it: "chart", the "bar" at its foot, or "trends". The lowest is first.
	Buttons map[string]int `json:"buttons"`
	// Rows default to one for each field that has a label.
	Rows []Row `json:"rows,omitempty"`
	// Addendum is the field that staff can add to later, in a record that names this one in addendum_to.
	Addendum string `json:"addendum,omitempty"`
}

// A Row is some fields side by side, under a heading and a hint.
type Row struct {
	Heading Label    `json:"heading,omitempty"`
	Hint    Label    `json:"hint,omitempty"`
	Fields  []string `json:"fields,omitempty"`
}

// A Line says how a record is put in words: its title, and then each of its parts that has a value.
type Line struct {
	Title    Label `json:"title,omitempty"`
	Addendum Label `json:"addendum,omitempty"` // the title of one that adds to another
	Empty    Label `json:"empty,omitempty"`    // the whole line, if it would say nothing
	Long     bool  `json:"long,omitempty"`     // its parts may have commas, so semicolons divide them
	Others   bool  `json:"others,omitempty"`   // it ends with any fields that the descriptor lacks, as an unknown kind's line has them
	// Parts default to the name, value and unit of each field that is Said or NamedBy another.
	Parts []Part `json:"parts,omitempty"`
}

// A Part is the values of some fields, after a name or inside a message.
type Part struct {
	Name   Label    `json:"name,omitempty"`
	Say    Label    `json:"say,omitempty"` // it takes them as {value}
	Fields []string `json:"fields"`
	Set    Setting  `json:"set,omitempty"`
}

// A Setting is how a part's values are set together.
type Setting string

// The settings.
const (
	Listed    Setting = ""          // with commas
	Qualified Setting = "qualified" // the first, and then each other in brackets
	Ratio     Setting = "ratio"     // two, as in 120/80
	Period    Setting = "period"    // the fields start and end
)

// A List makes each record of a kind an item at the head of its chart, until another of the kind names it in "closes".
type List struct {
	Place   int   `json:"place"` // among the lists; the lowest is first
	Heading Label `json:"heading"`
	// Since and Until say when an item began and ended. Each takes a {time}.
	Since Label `json:"since"`
	Until Label `json:"until"`
	// Close is the button that ends one. It must be a command, or it would read as the item's state.
	Close Label `json:"close"`
	// Closed is the title of that record's line.
	Closed Label `json:"closed"`
}

// FHIR says what an export makes of a kind. With no shape, that is its rules' own resource, or else a document with its body.
type FHIR struct {
	Shape Shape  `json:"shape"`
	Title string `json:"title,omitempty"` // the text of an Observation's code
	// Codes ends the name of the code system whose codes are the fields' names. A field with a LOINC code has that too.
	Codes    string `json:"codes,omitempty"`
	Category string `json:"category,omitempty"` // one of FHIR's observation categories
}

// A Shape is a way to make resources of a record.
type Shape string

// The shapes.
const (
	AsObservation Shape = "observation" // one Observation, with each field in its Element
	AsProcedure   Shape = "procedure"   // one Procedure, likewise
	AsComponents  Shape = "components"  // one Observation, with a component for each field
	AsPanel       Shape = "panel"       // an Observation for each field, and one that has those as members
	AsCondition   Shape = "condition"   // an item of a List, as a Condition that is active or resolved
	AsDeviceUse   Shape = "device-use"  // likewise, as a DeviceUseStatement
	AsReport      Shape = "report"      // one DiagnosticReport, with each field in its Element
	AsVitalSigns  Shape = "vital-signs" // as R4's profiles for them demand
)
