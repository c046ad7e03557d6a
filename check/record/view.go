package record

// A Source is where a view came from.
type Source string

// The sources.
const (
	Export     Source = "export"      // the site's history, from a running server
	Chart      Source = "chart"       // one entity's
	Board      Source = "board"       // a count of each patient's
	ServerDisk Source = "server-disk" // a stopped server's folder
	PhoneDisk  Source = "phone-disk"  // a stopped phone's folder
	// AllButTwo is what a round's phones give together, without two of them. Their shares can be read only so.
	AllButTwo Source = "all-but-two"
	// Trial is the history that a blank server rebuilt from copies of the phones' folders, with two phones left out.
	// The real phones never meet that server, so its stamps do not count.
	Trial Source = "trial"
	// Raid is such a history from only the phones that a raid spared, two sync periods after the last write.
	Raid Source = "raid"
)

// The standings of a site or a chart.
const (
	Rebuilding = "rebuilding"
	Gaps       = "gaps"
	CaughtUp   = "caught-up"
	Whole      = "whole"
)

// What a chart that is given before the history is back says that it may lack, besides what unheard phones have.
const (
	Unlimited = "nothing"
	Limited   = "old, large or written-off records"
)

// A View is some history that a client was shown, and what was claimed of it.
type View struct {
	Source Source `json:"source"`
	Of     string `json:"of"`               // the server's address, or the phone's name
	Entity string `json:"entity,omitempty"` // of a chart
	Round  string `json:"round,omitempty"`  // shared by phone disks that were stopped together
	Plain  bool   `json:"plain,omitempty"`  // the client did not ask for a partial answer
	Final  bool   `json:"final,omitempty"`  // taken when every fault was over and every phone was back

	State       string `json:"state,omitempty"`
	AsOf        int64  `json:"as_of,omitempty"` // Unix milliseconds, on the server's clock
	Early       string `json:"early,omitempty"` // Unlimited or Limited, if a chart says that it is early
	Fingerprint string `json:"fingerprint,omitempty"`
	Fold        string `json:"fold,omitempty"` // a digest of a complete chart's clinical state

	Exceptions []string `json:"exceptions,omitempty"` // in the server's words
	// Excepted is the writes that the server named, straight afterwards, for the exceptions that only give a count. It is nil if
	// there are none of those, or if they had changed by then.
	Excepted *Excepted `json:"excepted,omitempty"`

	Spared  string   `json:"spared,omitempty"`  // what a raid left, in words
	Absent  []string `json:"absent,omitempty"`  // the phones that a trial left out
	Unheard []string `json:"unheard,omitempty"` // the phones that its server said it had not heard

	Listed  bool    `json:"listed,omitempty"` // Holes and Unnamed are the gaps of the same moment as Lines
	Holes   []Hole  `json:"holes,omitempty"`
	Unnamed []Range `json:"unnamed,omitempty"`

	Rows []Row `json:"rows,omitempty"` // of a board

	Shared int     `json:"shared,omitempty"` // in a file, how many lines are as in its last export, and left out
	Lines  []*Line `json:"lines"`
}

// A Line is one event of a view.
type Line struct {
	ID       string   `json:"id"`
	Position Position `json:"position,omitzero"`
	Author   string   `json:"author,omitempty"`
	Digest   string   `json:"digest,omitempty"` // empty in a chart, which does not give bodies byte for byte
	// Replaces and Shown are the ids that an exported event names.
	Replaces []string `json:"replaces,omitempty"`
	Shown    []string `json:"shown,omitempty"`
}

// A Row is a patient on the board, of whose chart nothing is said to be missing.
type Row struct {
	Entity  string `json:"entity"`
	State   string `json:"state"`
	Records int    `json:"records"`
}

// A Hole is an entry that is said to be missing from one entity.
type Hole struct {
	ID       string   `json:"id"`
	Position Position `json:"position"`
	Entity   string   `json:"entity"`
	Author   string   `json:"author"`
	Kind     string   `json:"kind"`
}

// A Range is consecutive positions of one term.
type Range struct {
	First Position `json:"first"`
	Last  Position `json:"last"`
}

// Has reports whether p is in the range.
func (r Range) Has(p Position) bool { return !p.Before(r.First) && !r.Last.Before(p) }
