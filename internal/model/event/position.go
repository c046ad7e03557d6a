package event

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
)

// A Term is one stretch of one server's life: a number in the high 32 bits, a random tie-break in the low.
// The tie-break's last four bits are the power of two that is the term's page size, so a position names its page.
type Term uint64

// NewTerm joins a number and a tie-break.
func NewTerm(number, tieBreak uint32) Term { return Term(number)<<32 | Term(tieBreak) }

// Number is the term without its tie-break.
func (t Term) Number() uint32 { return uint32(t >> 32) }

func (t Term) String() string { return string(t.text(nil)) }

func (t Term) text(b []byte) []byte {
	return appendHex(append(strconv.AppendUint(b, uint64(t.Number()), 10), '.'), uint64(t), 8)
}

// A Position is an entry's place in the ledger. Seq is dense from 1 within a term.
type Position struct {
	Term Term
	Seq  uint32
}

// Compare orders positions by term, then by sequence number.
func (p Position) Compare(q Position) int {
	if p.Term != q.Term {
		return cmp.Compare(p.Term, q.Term)
	}
	return cmp.Compare(p.Seq, q.Seq)
}

// Before reports whether p comes earlier than q.
func (p Position) Before(q Position) bool { return p.Compare(q) < 0 }

// Span is the span that holds p alone.
func (p Position) Span() Span { return Span{Term: p.Term, From: p.Seq, To: p.Seq} }

func (p Position) String() string { return string(p.text(make([]byte, 0, 32))) }

func (p Position) text(b []byte) []byte {
	return strconv.AppendUint(append(p.Term.text(b), ':'), uint64(p.Seq), 10)
}

// MarshalText gives the form that users see, such as 2.9f3a41c7:1045.
func (p Position) MarshalText() ([]byte, error) { return p.text(make([]byte, 0, 32)), nil }

// AppendText adds what MarshalText gives.
func (p Position) AppendText(b []byte) ([]byte, error) { return p.text(b), nil }

// UnmarshalText reads what MarshalText wrote, and nothing after it.
func (p *Position) UnmarshalText(text []byte) error {
	term, seq, _ := bytes.Cut(bytes.TrimSpace(text), []byte(":"))
	number, tieBreak, _ := bytes.Cut(term, []byte("."))
	n, errNumber := strconv.ParseUint(string(number), 10, 32)
	t, errTieBreak := strconv.ParseUint(string(tieBreak), 16, 32)
	s, errSeq := strconv.ParseUint(string(seq), 10, 32)
	if errNumber != nil || errTieBreak != nil || errSeq != nil {
		return fmt.Errorf("%q is not a position, such as 2.9f3a41c7:1045", text)
	}
	*p = Position{Term: NewTerm(uint32(n), uint32(t)), Seq: uint32(s)}
	return nil
}
