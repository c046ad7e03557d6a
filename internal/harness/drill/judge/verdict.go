package judge

import "fmt"

// findingsEach bounds how many faults of one sort are put into words.
const findingsEach = 8

// A Verdict counts the broken promises, and what the server ended up with.
type Verdict struct {
	Broken

	Written   int `json:"written"` // and told local
	Recovered int `json:"recovered"`
	// LostForGood is the writes that were told local, and are neither in the export nor on any living phone.
	// It counts them whether or not a promise covered them.
	LostForGood   int     `json:"lost_for_good"`
	LostLines     []int32 `json:"-"` // of those writes, in order
	MissingListed int     `json:"missing_listed"`
	// MissingUncounted is those of them that the list counts against no chart.
	MissingUncounted int `json:"missing_uncounted"`
	Unheard          int `json:"unheard"`

	Findings []string `json:"findings,omitempty"` // the first few faults of each sort
}

// fault adds one to count, which is one of v's own fields.
func (v *Verdict) fault(count *int, format string, args ...any) {
	*count++
	if *count <= findingsEach {
		v.Findings = append(v.Findings, fmt.Sprintf(format, args...))
	}
}
