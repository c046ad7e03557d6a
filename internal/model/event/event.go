package event

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"strings"
)

// A PhoneID names one enrolment. Zero is the author of writes that no phone made.
type PhoneID uint32

// BootBits is the width of a boot number.
const BootBits = 48

// An ID is an event's identity. Boot is random at each start of the app, and Counter counts from 1 within it.
type ID struct {
	Phone   PhoneID
	Boot    uint64
	Counter uint32
}

// OfBoot is the id without its counter, which stands for the whole boot.
func (id ID) OfBoot() ID { return ID{Phone: id.Phone, Boot: id.Boot} }

// Compare orders ids by phone, then boot, then counter.
func (id ID) Compare(other ID) int {
	return cmp.Or(cmp.Compare(id.Phone, other.Phone), cmp.Compare(id.Boot, other.Boot), cmp.Compare(id.Counter, other.Counter))
}

func (id ID) String() string { return string(id.text(make([]byte, 0, 32))) }

// MarshalText gives the form that users see: the phone and the boot in hexadecimal, then the counter.
func (id ID) MarshalText() ([]byte, error) { return id.text(make([]byte, 0, 32)), nil }

// AppendText adds what MarshalText gives.
func (id ID) AppendText(b []byte) ([]byte, error) { return id.text(b), nil }

func (id ID) text(b []byte) []byte {
	b = appendHex(append(appendHex(b, uint64(id.Phone), 8), '-'), id.Boot, BootBits/4)
	return strconv.AppendUint(append(b, '-'), uint64(id.Counter), 10)
}

// appendHex is fmt's %0*x at a tenth of the cost, which shows in an export.
func appendHex(b []byte, v uint64, digits int) []byte {
	for shift := 4 * (digits - 1); shift >= 0; shift -= 4 {
		b = append(b, "0123456789abcdef"[v>>shift&0xf])
	}
	return b
}

// UnmarshalText reads what MarshalText wrote, and nothing after it.
func (id *ID) UnmarshalText(text []byte) error {
	phone, rest, _ := bytes.Cut(bytes.TrimSpace(text), []byte("-"))
	boot, counter, _ := bytes.Cut(rest, []byte("-"))
	p, errPhone := strconv.ParseUint(string(phone), 16, 32)
	b, errBoot := strconv.ParseUint(string(boot), 16, 64)
	c, errCounter := strconv.ParseUint(string(counter), 10, 32)
	if errPhone != nil || errBoot != nil || errCounter != nil {
		return fmt.Errorf("%q is not an event id", text)
	}
	*id = ID{Phone: PhoneID(p), Boot: b, Counter: uint32(c)}
	return nil
}

// An Entity is something that has a chart: a patient, a blood unit.
type Entity struct {
	Type string `json:"type"`
	Key  string `json:"key"`
}

// An Event is one immutable write.
type Event struct {
	ID       ID
	After    ID    // the last event on that disk before this boot; on its first event, and on some others
	Time     int64 // the author's clock, in Unix milliseconds
	Kind     string
	Entities []Entity // at least one, all different
	Seen     Seen
	Fields   Fields `cbor:",omitempty"` // its edges, and whatever else later releases have added
	Body     []byte // a JSON object, byte for byte; nil where only the index is held
}

// An Entry is an event with a server's stamp.
type Entry struct {
	Event
	Position  Position
	Stamped   int64    // the server's clock, in Unix seconds
	Counts    []uint32 // for each entity, this entry's number in its chain for the term, from 1
	Essential bool     // the kind was an essential one when the entry was stamped
	// Again is the event's later stamps, in order. It is not stored: an entry gets it when it is put in history order.
	Again []Position
	// SeenAgain is, for an outside write in history order, the Seen of each of those stamps. Any of its stamps may
	// be the one that was made first.
	SeenAgain []Seen
	// Moved is where the entry is listed, if that is before an entry that was stamped earlier. It is not stored either.
	Moved *Place
}

// Pointers points to each of some entries.
func Pointers(entries []Entry) []*Entry {
	out := make([]*Entry, len(entries))
	for i := range entries {
		out[i] = &entries[i]
	}
	return out
}

// A State is how far a write has got.
type State string

// The states of a write, in order. Only Safe is ever called saved.
const (
	Local   State = "local"
	Copied  State = "copied" // other phones hold it, and it is not yet safe; a write may pass over this state, or reach it once stamped
	Stamped State = "stamped"
	Safe    State = "safe"
	Refused State = "refused"
)

// SafeCopies is how many phones hold a safe write.
//
// It is also how many phones witness an enrolment, and the roster's proof that it lists every phone goes by it, so a
// change alters how stored rosters are read. Some things do not follow it: the number of symbols that outlives two
// phones (twice, in package shareplan), the independent check's own safeCopies, and the threes in messages and in web/.
const SafeCopies = 3

// NameEntities names some entities for a message, as in `patient "P-17" and unit "B-4"`.
func NameEntities(entities []Entity) string {
	names := make([]string, len(entities))
	for i, e := range entities {
		typeName := strconv.Quote(e.Type)
		names[i] = fmt.Sprintf("%s %q", typeName[1:len(typeName)-1], e.Key)
	}
	return strings.Join(names, " and ")
}
