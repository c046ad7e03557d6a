package fleet

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"sync"

	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/fleet/tally"
	"lifeboat/internal/storage/durable"
)

const resultVersion = 1

// A Result is what one machine reports. Its times are real seconds since the start.
type Result struct {
	Version  int    `json:"version"`
	Machine  int    `json:"machine"`
	Machines int    `json:"machines"`
	Start    int64  `json:"start"`
	Seed     uint64 `json:"seed"`
	// Restarted means that the share began late, as it does after a power cut.
	Restarted bool `json:"restarted,omitempty"`
	// LagS is the longest that the machine kept the share waiting for its turn, from the lead-in on.
	LagS float64 `json:"lag_s"`

	Crews   []Record    `json:"crews,omitempty"`
	Servers []Testimony `json:"servers,omitempty"`
	Errors  []string    `json:"errors,omitempty"`

	mu sync.Mutex
}

// A Record is the word of one crew of one site's phones.
type Record struct {
	Site     int           `json:"site"`
	Claims   []tally.Claim `json:"claims"`
	Enrolled int           `json:"enrolled"`
	// Unsettled counts the phones that had not handed over their history, and copied their share, by the lead-in.
	Unsettled int     `json:"unsettled,omitempty"`
	BacklogS  float64 `json:"backlog_s"` // when the last write from before the last server's start was stamped
	// Waiting counts the phones that ended with a write that was not safe, and Stragglers describes the first few.
	Waiting    int         `json:"waiting,omitempty"`
	Stragglers []Straggler `json:"stragglers,omitempty"`
	// Outage covers only the writes since the machine last started.
	Outage tally.Outage `json:"outage,omitzero"`
}

// A Testimony is the word of a site's last server, and what its machine measured.
type Testimony struct {
	Site    int          `json:"site"`
	Export  tally.Export `json:"export"`
	State   string       `json:"state"`
	Events  int          `json:"events"`
	Missing int          `json:"missing"`
	// TooSoon is how many old entries arrived after it had said whole.
	TooSoon int `json:"too_soon,omitempty"`

	TermOpenS      float64 `json:"term_open_s"`
	HistoryS       float64 `json:"history_s"` // when the last entry of an earlier term arrived
	AirBytes       int64   `json:"air_bytes"` // by then, on the emulated radio
	CPUS           float64 `json:"cpu_s"`     // by then
	PeakMiB        float64 `json:"peak_mib"`
	ReferenceBytes int64   `json:"reference_bytes"`
}

func (r *Result) change(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *Result) add(site *plan.Site, err error) {
	if err != nil {
		r.change(func() { r.Errors = append(r.Errors, fmt.Sprintf("%s: %.1500s", site.Name, err)) })
	}
}

// Save writes the result's file, which is JSON under gzip.
func (r *Result) Save(path string) error {
	var packed bytes.Buffer
	w := gzip.NewWriter(&packed)
	if err := errors.Join(json.NewEncoder(w).Encode(r), w.Close()); err != nil {
		return err
	}
	return durable.WriteFile(path, packed.Bytes())
}

// LoadResult reads what Save wrote.
func LoadResult(path string) (*Result, error) {
	packed, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var r Result
	text, err := gzip.NewReader(bytes.NewReader(packed))
	if err != nil || json.NewDecoder(text).Decode(&r) != nil || r.Version != resultVersion {
		return nil, fmt.Errorf("%s is not a fleet's result of version %d", path, resultVersion)
	}
	return &r, nil
}
