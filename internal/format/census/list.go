package census

import (
	"cmp"
	"errors"
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/trust"
)

const forList trust.Purpose = "lifeboat 1 charts in use\n"

// ErrMismatch means that some changes did not lead to the list that was signed.
var ErrMismatch = errors.New("the list of charts in use does not match its signature")

// An Edition names one list: the term of the server that made it, and its number in that term.
type Edition struct {
	_      struct{} `cbor:",toarray"`
	Term   event.Term
	Number uint32
}

// A Header is all of a list but its lines.
type Header struct {
	_         struct{} `cbor:",toarray"`
	Edition   Edition
	Held      event.Spans // the positions whose bodies the server had
	Heads     event.Hash  // the chain of the fingerprints of the lines' charts
	Signature trust.Signature
}

// A Line is one chart in use.
type Line struct {
	_      struct{} `cbor:",toarray"`
	Entity event.Entity
	Wards  []string // whose boards need it; none if all do
	Tally  Tally
}

// A List is a server's statement of every chart in use. It is never changed once it is signed.
type List struct {
	_      struct{} `cbor:",toarray"`
	Header Header
	Lines  []Line  // in order of type, then key
	Limits *Limits // nil unless it is early
}

// CompareEntities is the order of a list's lines.
func CompareEntities(a, b event.Entity) int {
	return cmp.Or(cmp.Compare(a.Type, b.Type), cmp.Compare(a.Key, b.Key))
}

// Find gives an entity's line, if its chart is in use.
func (l *List) Find(entity event.Entity) (Line, bool) {
	i, found := l.IndexOf(entity)
	if !found {
		return Line{}, false
	}
	return l.Lines[i], true
}

// IndexOf gives the place of an entity's line, if its chart is in use.
func (l *List) IndexOf(entity event.Entity) (int, bool) {
	return slices.BinarySearchFunc(l.Lines, entity, func(line Line, entity event.Entity) int { return CompareEntities(line.Entity, entity) })
}

// digest is what is signed: the SHA-256 of the list's encoding, with a signature of zeros.
func (l List) digest() []byte {
	l.Header.Signature = trust.Signature{}
	sum := event.Digest(pack.Encode(l))
	return sum[:]
}

// Changes turn one list into a later one.
type Changes struct {
	_      struct{} `cbor:",toarray"`
	From   Edition  // zero if they start from an empty list
	Header Header
	Limits *LimitChanges // nil unless the new list is early
	// Steps has a number for each line of the old list: dropped, or 1 more than how many entries it has gained in the
	// new list's term. Nearly all of a routine change is here, at under a byte a line once deflated.
	Steps []uint32
	// Earlier has, for each line of an earlier term's list, how many entries it has gained in that term. Otherwise it is empty.
	Earlier []uint32
	Lines   []Line // those that are new, or were dropped because they changed in some other way
}

const dropped = 0

// Since gives the changes from an earlier list, which may be empty.
func (l *List) Since(old *List) Changes {
	changes := Changes{From: old.Header.Edition, Header: l.Header, Limits: l.limitsSince(old), Steps: make([]uint32, len(old.Lines)), Lines: slices.Clone(l.Lines[:0])}
	oldTerm, term := old.Header.Edition.Term, l.Header.Edition.Term
	if oldTerm != term {
		changes.Earlier = make([]uint32, len(old.Lines))
	}
	lines := l.Lines // both lists are in order
	for i, was := range old.Lines {
		for ; len(lines) > 0 && lines[0].Entity != was.Entity && CompareEntities(lines[0].Entity, was.Entity) < 0; lines = lines[1:] {
			changes.Lines = append(changes.Lines, lines[0])
		}
		if len(lines) == 0 || lines[0].Entity != was.Entity {
			continue
		}
		if oldTerm != term {
			changes.Earlier[i] = lines[0].gainedIn(oldTerm, was)
			was = was.grown(oldTerm, changes.Earlier[i])
		}
		if gained := lines[0].gainedIn(term, was); was.grown(term, gained).equal(lines[0]) {
			changes.Steps[i], lines = gained+1, lines[1:]
		}
	}
	changes.Lines = append(changes.Lines, lines...)
	return changes
}

// Apply gives the list that some changes lead to, if the server with that key signed it.
func (l *List) Apply(changes Changes, server trust.Key) (*List, error) {
	if changes.From == (Edition{}) {
		l = &List{}
	}
	old := l.Lines
	if len(changes.Steps) != len(old) || len(changes.Earlier) > len(old) {
		return nil, ErrMismatch
	}
	next := &List{Header: changes.Header, Lines: make([]Line, 0, len(old)+len(changes.Lines))}
	added := slices.SortedFunc(slices.Values(changes.Lines), func(a, b Line) int { return CompareEntities(a.Entity, b.Entity) })
	for i, step := range changes.Steps {
		for len(added) > 0 && CompareEntities(added[0].Entity, old[i].Entity) < 0 {
			next.Lines, added = append(next.Lines, added[0]), added[1:]
		}
		if step == dropped {
			continue
		}
		line := old[i]
		if i < len(changes.Earlier) {
			line = line.grown(changes.From.Term, changes.Earlier[i])
		}
		next.Lines = append(next.Lines, line.grown(next.Header.Edition.Term, step-1))
	}
	next.Lines = append(next.Lines, added...)
	next.Limits = changes.Limits.apply(l, next)
	if !server.Signed(forList, next.digest(), next.Header.Signature) {
		return nil, ErrMismatch
	}
	return next, nil
}

// gainedIn is how many more entries of a term the line has than it had.
func (line Line) gainedIn(term event.Term, was Line) uint32 {
	return uint32(max(0, line.Tally.Held.OfTerm(term).Len()-was.Tally.Held.OfTerm(term).Len()))
}

// grown is the line with so many more entries at the end of its chain for a term.
func (line Line) grown(term event.Term, by uint32) Line {
	if by == 0 {
		return line
	}
	var last uint32
	if chain := line.Tally.Held.OfTerm(term); len(chain) > 0 {
		last = chain.Hull().To
	}
	line.Tally.Held = line.Tally.Held.Union(event.Spans{{Term: term, From: last + 1, To: last + by}})
	return line
}

func (line Line) equal(other Line) bool {
	return slices.Equal(line.Wards, other.Wards) &&
		slices.Equal(line.Tally.Held, other.Tally.Held) && slices.Equal(line.Tally.Holes, other.Tally.Holes)
}
