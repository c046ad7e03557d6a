package judge

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"fmt"
	"io"
	"sync"

	"lifeboat/internal/model/event"
)

// A Record is what happened in a drill, as seen from the phones. It is safe for concurrent use.
type Record struct {
	mu        sync.Mutex
	closed    bool // no more writes are taken to be copied or safe
	caughtUps []caughtUpClaim
	facts
}

// facts is the part of a Record that is saved. Its big tables hold no pointers, so that millions of writes cost the
// garbage collector nothing. A write's number is its index in Writes, so numbers are in the order of writing.
type facts struct {
	Version  int
	Writes   []write               // number 0 stands for none
	Boots    map[event.ID][]number // by an id with no counter, then by counter
	Stamps   stamps
	Entities map[event.Entity]int32
	Named    []int32 // each write's entities in turn
	Phones   []phone
	Losses   int32        // phones lost or squeezed so far
	Moments  Mark         // the latest so far
	Wholes   map[Mark]int // the fewest events that a server started at this mark has called whole
	Noted    Verdict      // faults that showed as they happened
}

type number int32

type write struct {
	Digest              uint64
	Position, Saw       event.Position // the last that it was told; the highest that its author held when writing
	Line, Phone         int32
	Life, Losses        int32 // the phone's life, and the site's losses, at the time
	NamedTo             int32 // the end of its entities in Named
	Receipt             Mark  // when it was first told a position
	SafeAt              Mark  // when it was first told safe
	Carrier             carrier
	Local, Copied, Safe bool
	Moved               bool // it has been told more than one position
}

type phone struct {
	Life int32 // how many times its disk has been lost or replaced
	Saw  event.Position
}

const recordVersion = 2

// NewRecord starts the record of a site with this many phones.
func NewRecord(phones int) *Record {
	return &Record{facts: facts{
		Version: recordVersion, Writes: make([]write, 1), Phones: make([]phone, phones),
		Boots: map[event.ID][]number{}, Stamps: stamps{}, Entities: map[event.Entity]int32{}, Wholes: map[Mark]int{},
	}}
}

// Wrote records a write that a phone took. Each phone's writes must be recorded in the order that it took them.
func (r *Record) Wrote(line, phone int, id event.ID, w event.Write) {
	sum := Digest(w.Entities, w.Kind, w.Body)
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.find(id); n != 0 {
		r.Noted.fault(&r.Noted.Duplicated, "lines %d and %d were both given the id %s", r.Writes[n].Line, line, id)
	}
	for _, e := range w.Entities {
		if r.Entities[e] == 0 {
			r.Entities[e] = int32(len(r.Entities) + 1)
		}
		r.Named = append(r.Named, r.Entities[e])
	}
	r.expect(phone)
	boot := id.OfBoot()
	numbers := r.Boots[boot]
	for len(numbers) <= int(id.Counter) {
		numbers = append(numbers, 0)
	}
	r.Boots[boot] = numbers
	numbers[id.Counter] = number(len(r.Writes))
	r.Writes = append(r.Writes, write{
		Digest: sum, Line: int32(line), Phone: int32(phone), NamedTo: int32(len(r.Named)),
		Life: r.Phones[phone].Life, Saw: r.Phones[phone].Saw, Losses: r.Losses,
	})
}

// Told records that a write's author was told its state, and its position if it has one.
func (r *Record) Told(id event.ID, state event.State, p event.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.find(id)
	if n == 0 || state == event.Refused {
		return
	}
	w := &r.Writes[n]
	w.Local = true
	w.Copied = w.Copied || state == event.Copied && !r.closed
	if state == event.Safe && !w.Safe && !r.closed {
		r.Moments++
		w.Safe = true
		w.SafeAt = r.Moments
	}
	if p.Seq == 0 {
		return
	}
	w.Moved = w.Moved || w.Receipt != 0 && w.Position != p
	w.Position = p
	if w.Receipt == 0 {
		r.Moments++
		w.Receipt = r.Moments
	}
	r.stamp(p, n)
	if r.intact(w) { // otherwise it was told on a restored disk, or on a clone
		r.saw(int(w.Phone), p)
	}
}

// Close is called once the disks have been read for the ending. A write that is called copied or safe after that is judged as
// one that is not, since its copies may have come too late to be seen.
func (r *Record) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
}

// Saw records a position that is on a phone's disk. All that the phone writes from now on must come after it.
func (r *Record) Saw(phone int, p event.Position) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.saw(phone, p)
}

// Indexed records that an entry on some phone's disk puts this event at this position.
func (r *Record) Indexed(p event.Position, id event.ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n := r.find(id); n != 0 {
		r.stamp(p, n)
	}
}

// Lost records that a phone's disk is gone or cannot be trusted: it was lost, wiped, restored or corrupted.
func (r *Record) Lost(n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Phones[n] = phone{Life: r.Phones[n].Life + 1}
	r.Losses++
}

// Restored records that a phone which had no disk was given an image. Nothing is lost, but it may now be a clone.
func (r *Record) Restored(n int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Phones[n] = phone{Life: r.Phones[n].Life + 1}
}

// Squeezed records that a phone had to prune without release. That counts as one of the two losses that a safe
// write must outlive, but does not excuse losing the phone's own unsafe writes.
func (r *Record) Squeezed(int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Losses++
}

// Save writes the record, so that a prepared site can be kept with it.
func (r *Record) Save(w io.Writer) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return gob.NewEncoder(w).Encode(&r.facts)
}

// LoadRecord reads what Save wrote.
func LoadRecord(from io.Reader) (*Record, error) {
	r := NewRecord(0)
	if err := gob.NewDecoder(from).Decode(&r.facts); err != nil {
		return nil, fmt.Errorf("reading the drill's record: %w", err)
	}
	if r.Version != recordVersion {
		return nil, fmt.Errorf("the drill's record is of version %d, not %d; prepare the site again", r.Version, recordVersion)
	}
	return r, nil
}

func (f *facts) find(id event.ID) number {
	if numbers := f.Boots[id.OfBoot()]; int(id.Counter) < len(numbers) {
		return numbers[id.Counter]
	}
	return 0
}

func (f *facts) stamp(p event.Position, n number) {
	if other := f.Stamps.at(p); other != 0 && other != n {
		f.Noted.fault(&f.Noted.Reordered, "lines %d and %d were both given position %s", f.Writes[other].Line, f.Writes[n].Line, p)
	}
	f.Stamps.set(p, n)
}

func (f *facts) saw(phone int, p event.Position) {
	if f.Phones[phone].Saw.Before(p) {
		f.Phones[phone].Saw = p
	}
}

// intact reports whether the disk that a write was made on is still its author's.
func (f *facts) intact(w *write) bool { return w.Life == f.Phones[w.Phone].Life }

func (f *facts) entitiesOf(n number) []int32 {
	return f.Named[f.Writes[n-1].NamedTo:f.Writes[n].NamedTo]
}

// Digest tells apart writes that differ in any byte.
func Digest(entities []event.Entity, kind string, body []byte) uint64 {
	b := make([]byte, 0, 1024)
	for _, e := range entities {
		b = append(append(append(append(b, e.Type...), 0), e.Key...), 0)
	}
	sum := sha256.Sum256(append(append(append(b, kind...), 0), body...))
	return binary.BigEndian.Uint64(sum[:])
}

// expect makes room for a phone. The staff of a grown history come on top of the scenario's phones.
func (f *facts) expect(n int) {
	for len(f.Phones) <= n {
		f.Phones = append(f.Phones, phone{})
	}
}
