package phases

import (
	"sync"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/harness/drill/chatter"
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/machine"
	"lifeboat/internal/harness/drill/radio"
)

type phase int

const (
	connected phase = iota
	backlogSafe
	firstList
	firstRight
	staysRight
	pagesGiven
	synced
	phaseCount
)

var phaseNames = [phaseCount]string{"connected", "backlog_safe", "first_list", "first_right", "stays_right", "pages_given", "synced"}

// A Phone is one that is followed.
type Phone struct {
	N    int  `json:"phone"`
	Slow bool `json:"slow,omitempty"`
	Hub  bool `json:"hub,omitempty"`
}

// A Sample is the site's running totals at one moment.
type Sample struct {
	T      float64
	Server machine.Usage
	Air    radio.Counters
	Phones []PhoneTotals // by number
}

// PhoneTotals is one phone's part of a Sample.
type PhoneTotals struct {
	Air  radio.Counters
	AppS float64 // in its app's turns
}

// A Log follows one server's start. It is safe for concurrent use.
type Log struct {
	channels int

	mu      sync.Mutex
	phones  map[int]*progress
	samples []Sample
}

type progress struct {
	Phone
	at        [phaseCount]float64 // logbook.Never until the phase is finished
	lastFault string
}

// New starts a log at the first sample.
func New(first Sample, channels int, phones []Phone) *Log {
	l := &Log{channels: channels, phones: map[int]*progress{}, samples: []Sample{first}}
	for _, phone := range phones {
		p := &progress{Phone: phone}
		for i := range p.at {
			p.at[i] = logbook.Never
		}
		l.phones[phone.N] = p
	}
	return l
}

// Sample adds a later sample. The log ends at the last.
func (l *Log) Sample(s Sample) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.samples = append(l.samples, s)
}

func (l *Log) change(phone int, f func(*progress)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if p := l.phones[phone]; p != nil {
		f(p)
	}
}

func (l *Log) finish(phone int, which phase, t float64) {
	l.change(phone, func(p *progress) { p.at[which] = min(p.at[which], t) })
}

// Heard takes a message that a phone has had from the server.
func (l *Log) Heard(phone int, t float64, m chatter.Message) {
	switch m.Kind {
	case "Welcome":
		l.finish(phone, connected, t)
	case "Chunk of List":
		if m.Ends {
			l.finish(phone, firstList, t)
		}
	case "List", "Synced":
		decoded, _ := wire.Decode(m.Data) // the phone deals with a malformed one
		if list, ok := decoded.(*wire.List); ok && !list.Borrows {
			l.finish(phone, firstList, t)
		}
		if end, ok := decoded.(*wire.Synced); ok && !end.Lean {
			l.finish(phone, synced, t)
		}
	}
}

// Said takes a message that a phone has sent to the server while that lacked some history.
func (l *Log) Said(phone int, t float64, m chatter.Message) {
	switch m.Kind {
	case "Chunk of Runs", "Chunk of Symbols":
		l.change(phone, func(p *progress) { p.at[pagesGiven] = t })
	}
}

// BacklogSafe takes the time at which a phone's backlog was safe.
func (l *Log) BacklogSafe(phone int, t float64) { l.finish(phone, backlogSafe, t) }

// Judged takes what was wrong with a phone's screens at a look, or nothing if they were right.
func (l *Log) Judged(phone int, t float64, fault string) {
	l.change(phone, func(p *progress) {
		switch {
		case fault != "":
			p.at[staysRight] = logbook.Never
			p.lastFault = fault
		case t >= p.at[firstList]:
			p.at[firstRight] = min(p.at[firstRight], t)
			p.at[staysRight] = min(p.at[staysRight], t)
		}
	})
}
