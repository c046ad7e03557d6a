// Package logbook is the drill's own record of each write: when it was due, and when its phone was told each state.
// It passes the same facts on to the judge.
package logbook

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/harness/drill/judge"
	"lifeboat/internal/harness/drill/workload"
	"lifeboat/internal/model/event"
)

// Never is the time of a state that a write has not reached.
var Never = math.Inf(1)

// A Write is one line that a phone took. Times are the scenario's.
type Write struct {
	Line      int32
	Bytes     int32 // of the line, with its end
	Patient   int32 // its place in the book's patients, from 1; 0 if it names none
	Essential bool
	Dose      bool
	Picture   bool
	Large     bool // its body is one that pages leave out
	SetAside  bool
	Timed     bool // it was made in real time, on an awake phone that is not slow
	Position  event.Position

	Due, Local, Copied, Stamped, Safe float64
}

// A Boot is the writes of one start of one phone.
type Boot struct {
	Phone  int
	First  event.ID
	Writes []Write // by counter
	Ended  float64 // when its phone was destroyed, or Never
}

// ID is the identity of the boot's write i.
func (b *Boot) ID(i int) event.ID {
	id := b.First
	id.Counter += uint32(i)
	return id
}

// A Sample is a write whose chart the drill may ask for.
type Sample struct {
	ID     event.ID
	Entity event.Entity
}

const (
	maxSamples = 4096
	largeBody  = 32 << 10
)

// contents is what a book saves.
type contents struct {
	Boots    map[uint64]*Boot
	Samples  []Sample // drawn evenly from all writes
	Patients []Patient
	Units    map[string]Unit // by key
	Written  int
	Skipped  int // lines whose phone was gone or switched off
	Refused  int
	LargeAt  event.Spans // every position that a large write is known to have
}

// A Book is safe for concurrent use.
type Book struct {
	Judge *judge.Record

	mu sync.Mutex
	contents
	patients map[event.Entity]int32 // the place of each in Patients, from 1
	cutOff   map[int32]bool         // the lines that were written on a phone which could not reach the servers
	asleep   map[int32]bool         // the lines that were written on a phone which was asleep or off the site
	wrecks   []Wreck                // in order of time
}

// New makes an empty book.
func New(phones int) *Book {
	return &Book{
		Judge: judge.NewRecord(phones), contents: contents{Boots: map[uint64]*Boot{}, Units: map[string]Unit{}},
		patients: map[event.Entity]int32{}, cutOff: map[int32]bool{}, asleep: map[int32]bool{},
	}
}

// Wrote notes what a phone answered to a line. It must come before the phone's next output.
func (b *Book) Wrote(e workload.Event, id event.ID, refusal error, timed bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if refusal != nil {
		b.Refused++
		return
	}
	if b.find(id) != nil { // a form that was submitted again
		return
	}
	if b.Boots[id.Boot] == nil {
		b.Boots[id.Boot] = &Boot{Phone: e.Phone, First: id, Ended: Never}
	}
	boot := b.Boots[id.Boot]
	boot.Writes = append(boot.Writes, Write{
		Line: int32(e.Line), Bytes: int32(len(e.Text) + 1), Timed: timed, Dose: e.Write.Kind == record.KindDose,
		Picture: isPicture(e.Write), Patient: b.patientOf(id, e), Essential: slices.Contains(record.EssentialKinds, e.Write.Kind),
		Large: len(e.Write.Body) >= largeBody && !slices.Contains(record.EssentialKinds, e.Write.Kind),
		Due:   e.T, Local: Never, Copied: Never, Stamped: Never, Safe: Never,
	})
	b.Written++
	b.noteUnits(id, e.Write)
	b.sample(Sample{ID: id, Entity: e.Write.Entities[0]})
	b.Judge.Wrote(e.Line, e.Phone, id, e.Write)
}

// isPicture reports whether a write carries a picture: on a chart, as the generator's do, or on an entity of its own, as the app's do.
func isPicture(w event.Write) bool {
	return w.Entities[0].Type == "picture" || w.Kind == workload.KindPhoto && !gjson.GetBytes(w.Body, "picture").Exists()
}

func (b *Book) sample(s Sample) {
	if len(b.Samples) < maxSamples {
		b.Samples = append(b.Samples, s)
	} else if i := rand.N(b.Written); i < maxSamples {
		b.Samples[i] = s
	}
}

// Skip notes lines that no phone was there to take.
func (b *Book) Skip(lines int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.Skipped += lines
}

// Saw notes a position that is on a phone's disk.
func (b *Book) Saw(phone int, p event.Position) { b.Judge.Saw(phone, p) }

// Indexed notes that an entry on some phone's disk puts this event at this position.
func (b *Book) Indexed(p event.Position, id event.ID) {
	b.Judge.Indexed(p, id)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.placed(b.find(id), p)
}

func (b *Book) placed(w *Write, p event.Position) {
	if w != nil && w.Large && p.Term != 0 && !b.LargeAt.Has(p) {
		b.LargeAt = b.LargeAt.Union(event.Spans{p.Span()})
	}
}

// Large is the positions of the large writes, as far as receipts and indexes have shown them.
func (b *Book) Large() event.Spans {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.LargeAt
}

// Told notes what a phone showed its user at time t.
func (b *Book) Told(t float64, notices []phone.Notice) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range notices {
		b.Judge.Told(n.ID, n.State, n.Position)
		if w := b.find(n.ID); w != nil {
			w.reach(n, max(t, w.Due))
			b.placed(w, n.Position)
		}
	}
}

func (w *Write) reach(n phone.Notice, t float64) {
	if n.Position.Term != 0 {
		w.Position = n.Position
	}
	switch n.State {
	case event.Safe:
		w.Safe = min(w.Safe, t)
		fallthrough
	case event.Stamped:
		w.Stamped = min(w.Stamped, t)
		fallthrough
	case event.Local:
		w.Local = min(w.Local, t)
	case event.Copied:
		w.Copied = min(w.Copied, t)
		w.Local = min(w.Local, t)
	case event.Refused:
		w.SetAside = true
	}
}

func (b *Book) find(id event.ID) *Write {
	boot := b.Boots[id.Boot]
	if boot == nil || int(id.Counter-boot.First.Counter) >= len(boot.Writes) {
		return nil
	}
	return &boot.Writes[id.Counter-boot.First.Counter]
}

// Find returns what is known of a write.
func (b *Book) Find(id event.ID) (Write, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if w := b.find(id); w != nil {
		return *w, true
	}
	return Write{}, false
}

// Each calls f for every boot, with the book locked.
func (b *Book) Each(f func(*Boot)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, boot := range b.Boots {
		f(boot)
	}
}

// Positions is where the writes that were due since a time were said to be stamped.
func (b *Book) Positions(since float64) event.Spans {
	var spans []event.Span
	b.Each(func(boot *Boot) {
		for _, w := range boot.Writes {
			if w.Due >= since && w.Position.Term != 0 {
				spans = append(spans, w.Position.Span())
			}
		}
	})
	return event.SpansOf(spans...)
}

// Sample draws one write, if there are any.
func (b *Book) Sample() (Sample, Write, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.Samples) == 0 {
		return Sample{}, Write{}, false
	}
	s := b.Samples[rand.N(len(b.Samples))]
	return s, *b.find(s.ID), true
}
