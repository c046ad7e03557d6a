package judge

import (
	"io"
	"slices"

	"lifeboat/internal/harness/drill/pool"
	"lifeboat/internal/model/event"
)

// An Ending is the state of a site once its writes have stopped.
type Ending struct {
	Disks      []Disk // of every surviving phone
	Custody    bool
	Silent     []int // enrolled phones that were never in contact with the last server
	WrittenOff []int
	Founders   []int        // phones that no step enrols, so that every roster lists them
	Durable    []event.Term // terms that were stamped on a disk that the last server still has
	Pictures   []int32      // the lines that are pictures

	Checkpoints []CheckpointClaim // the last word of each server that found one

	// The last server's word.
	Fetched  event.Spans // what it said that it had got from phones, which may have pruned it since
	Export   io.Reader
	Status   Status
	Gaps     []Gap
	Absences Absences
	// MissingPictures is from its status too, which counts them apart.
	MissingPictures int
}

// A Disk is what one phone holds intact. Its entries must also have been given to Record.Indexed.
type Disk struct {
	Phone     int
	Reachable bool // it had time to talk to the last server
	pool.Holding
}

// A Status is what lifeboat status prints.
type Status struct {
	State   string   `json:"state"`
	Events  int      `json:"events"`
	Missing int      `json:"missing"`
	Unheard []string `json:"unheard"`
}

// A Gap is positions that a server lists as missing. The same position may be in several.
type Gap struct {
	Span     event.Span
	Entities []event.Entity // all that the list names for these positions, if it names any
	ID       event.ID       // of the missing event, if the span is one position and the list gives it
}

// A trial is one judging of a record. It leaves the record as it is.
type trial struct {
	*facts
	Ending
	Verdict
	exported  []event.Position // by write number; zero if absent
	present   event.Spans      // the export's positions
	reachable pool.Yield       // what the reachable phones can recover between them
}

// Judge holds the ending against the record. It fails only if the export cannot be read.
func (r *Record) Judge(end Ending) (Verdict, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	t := &trial{facts: &r.facts, Ending: end, Verdict: r.Noted, exported: make([]event.Position, len(r.Writes))}
	t.Findings = slices.Clone(t.Findings)
	t.reachable = pool.Recover(t.held(func(d Disk) bool { return d.Reachable }), 0)
	history, err := t.readExport()
	if err != nil {
		return Verdict{}, err
	}
	t.checkOrder(history)
	t.checkLosses()
	slices.Sort(t.LostLines)
	t.checkGaps()
	t.checkStanding()
	t.checkCaughtUp(r.caughtUps)
	t.checkCheckpoints()
	t.checkAbsences()
	return t.Verdict, nil
}

func (t *trial) recovered(n number) bool { return t.exported[n].Seq != 0 }

func (t *trial) line(n number) int32 { return t.Writes[n].Line }

// held is what is on some of the disks.
func (t *trial) held(counts func(Disk) bool) (held []pool.Holding) {
	for _, d := range t.Disks {
		if counts(d) {
			held = append(held, d.Holding)
		}
	}
	return held
}
