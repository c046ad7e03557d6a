package truth

import "time"

// A Turn is a moment at which staff act. Three turns make a round of two hours, so doses can fall exactly on a schedule.
type Turn int

const (
	turnsInRound      = 3
	hoursInRound      = 2
	lastTurn     Turn = 24 * turnsInRound
)

// began is the time of the first turn. The site's zone is UTC, and no turn is near midnight.
var began = time.Date(2027, time.March, 1, 7, 0, 0, 0, time.UTC)

// Time is when the turn begins.
func (t Turn) Time() time.Time {
	intoRound := [turnsInRound]time.Duration{0, 10 * time.Minute, 45 * time.Minute}
	return began.Add(time.Duration(t/turnsInRound)*hoursInRound*time.Hour + intoRound[t%turnsInRound])
}

func (t Turn) plusHours(hours int) Turn { return t + Turn(hours/hoursInRound*turnsInRound) }

// A Writer is one of the site's phones, or an outside system.
type Writer string

// Outside writes through the API.
const Outside Writer = "api"

// Each phone's name begins with that of its ward.
var (
	wards  = []string{"A", "B"}
	phones = []Writer{"A1", "A2", "B1", "B2"}
)

func (w Writer) ward() string { return string(w[:1]) }

// A Verb is what an act does.
type Verb string

// The verbs.
const (
	Register   Verb = "register"
	Triage     Verb = "triage"
	Move       Verb = "move"
	Discharge  Verb = "discharge"
	Allergy    Verb = "allergy"
	Vitals     Verb = "vitals"
	Note       Verb = "note"
	Order      Verb = "order"
	Stop       Verb = "stop"
	Dose       Verb = "dose"
	Merge      Verb = "merge"
	Correct    Verb = "correct"
	SplitOff   Verb = "split"
	Tourniquet Verb = "tourniquet"
	Release    Verb = "release"
	Drink      Verb = "fluid_balance"
	Receive    Verb = "blood_receive"
	HandOver   Verb = "blood_handover"
	Discard    Verb = "blood_discard"
	Transfuse  Verb = "transfusion"
)

// A Shape says when an order's doses are wanted.
type Shape string

// The shapes of order.
const (
	Once      Shape = "once"
	Scheduled Shape = "scheduled"
	AsNeeded  Shape = "as_needed"
	Infusion  Shape = "infusion"
)

// An Act is one thing that staff did, and how it came to be recorded.
type Act struct {
	// N names the act within its story, from 1.
	N    int  `json:"n"`
	Verb Verb `json:"verb"`
	// Done is the time of care. Typed is later for paperwork, and earlier for a dose that is withheld beforehand.
	Done  Turn   `json:"done"`
	Typed Turn   `json:"typed"`
	By    Writer `json:"by"`
	Band  string `json:"band"` // the wristband, as it was typed

	// Person and Stay are the truth, which is never typed. Each counts from 1. An act on a unit of blood alone has neither.
	Person int `json:"person"`
	Stay   int `json:"stay,omitempty"`
	// Arrives marks the first act of a stay, which need not be a registration.
	Arrives bool `json:"arrives,omitempty"`
	// Mistake marks a record of something that did not happen. A later act corrects it.
	Mistake bool `json:"mistake,omitempty"`
	// Astray is another patient's wristband, on which the act was typed in place of Band. A later act splits it off.
	Astray string `json:"astray,omitempty"`

	// Of is the order of a dose or a stop, the tourniquet that is released, or the target of a correction or a split.
	Of int `json:"of,omitempty"`
	// What is the triage category, the outcome, the allergen, the drug, a unit's group, "shocked" vital signs,
	// or the wristband that a merge keeps.
	What     string `json:"what,omitempty"`
	Ward     string `json:"ward,omitempty"`
	Bed      string `json:"bed,omitempty"`
	Shape    Shape  `json:"shape,omitempty"`
	EveryH   int    `json:"every_h,omitempty"`
	Withheld bool   `json:"withheld,omitempty"`
	Unit     string `json:"unit,omitempty"`
	Expires  Turn   `json:"expires,omitempty"`
	// Loose is a dose that names no order, and has its amount and route in other words.
	Loose bool `json:"loose,omitempty"`
}

// A Story is the acts that concern one or two patients, in the order in which they are typed.
type Story struct {
	// Seed also chooses the site's conditions.
	Seed uint64 `json:"seed"`
	// Slips says that staff made a slip: a mistake, a mistyped or shared wristband, or a return that nobody registered.
	Slips bool  `json:"slips"`
	Acts  []Act `json:"acts"`
}

func (s Story) act(n int) Act {
	for _, a := range s.Acts {
		if a.N == n {
			return a
		}
	}
	return Act{}
}

// A drug has two ways to write the same amount and route.
type drug struct{ amount, route, otherAmount, otherRoute string }

// No drug here is of an allergen's class, so that the stories raise no hazard by accident.
var (
	drugNames = []string{"morphine", "paracetamol", "ceftriaxone", "tranexamic acid", "metronidazole"}
	drugs     = map[string]drug{
		"morphine":        {"5 mg", "IV", "5mg", "Intravenous route"},
		"paracetamol":     {"1 g", "oral", "1000 mg", "PO"},
		"ceftriaxone":     {"2 g", "IV", "2000 mg", "IV stat"},
		"tranexamic acid": {"1 g", "IV", "1000 mg", "i.v."},
		"metronidazole":   {"500 mg", "IV", "0.5 g", "intravenous"},
	}
	allergens = []string{"latex", "iodine", "peanuts", "plaster"}
)
