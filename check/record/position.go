package record

import "fmt"

// A Position is a place in the ledger, such as 2.9f3a41c7:1045. The zero value is no position.
type Position struct {
	Term uint64 // the term's number, then its tie-break
	Seq  uint32
}

// Before reports whether p is earlier than q.
func (p Position) Before(q Position) bool {
	return p.Term < q.Term || p.Term == q.Term && p.Seq < q.Seq
}

// IsZero reports whether p is no position.
func (p Position) IsZero() bool { return p == Position{} }

func (p Position) String() string {
	return fmt.Sprintf("%d.%08x:%d", p.Term>>32, uint32(p.Term), p.Seq)
}

// MarshalText gives the form that the product prints.
func (p Position) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText reads the form that the product prints.
func (p *Position) UnmarshalText(text []byte) error {
	var number, tieBreak uint32
	if _, err := fmt.Sscanf(string(text), "%d.%x:%d", &number, &tieBreak, &p.Seq); err != nil {
		return fmt.Errorf("position %q: %w", text, err)
	}
	p.Term = uint64(number)<<32 | uint64(tieBreak)
	return nil
}
