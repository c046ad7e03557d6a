package record

// A Screen is one patient's chart as an app showed it. The record's Who is the app.
type Screen struct {
	Entity     string   `json:"entity"`
	Took       int64    `json:"took"` // milliseconds from the question to this record
	IDs        []string `json:"ids"`  // of the records on the chart
	PlainlyDue bool     `json:"plainly_due,omitempty"`
	Doubt      string   `json:"doubt,omitempty"`   // the reason that the app gave for doubting a dose
	Unheard    []string `json:"unheard,omitempty"` // the phones that the app said it had no word from
}

// An Absence is a spell, just ended, in which a phone of the patients' ward was not running.
type Absence struct {
	Phone  string `json:"phone"`
	Length int64  `json:"length"` // in milliseconds
}
