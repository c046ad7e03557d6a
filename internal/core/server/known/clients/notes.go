package clients

// Notes are one part's own record of each client or each session. The zero value is ready to use, and must not be
// copied once it has been. A record is stored with its client or session, so it is quick to find, and goes when they do.
type Notes[K noted, T any] struct {
	part byte // its address says whose a record is
}

type noted interface{ allNotes() *[]note }

type note struct {
	part   *byte
	record any
}

func (h *Client) allNotes() *[]note  { return &h.notes }
func (c *Session) allNotes() *[]note { return &c.notes }

// Of is the record of a client or a session, which starts as the zero value.
func (n *Notes[K, T]) Of(key K) *T {
	all := key.allNotes()
	for _, note := range *all {
		if note.part == &n.part {
			return note.record.(*T)
		}
	}
	record := new(T)
	*all = append(*all, note{&n.part, record})
	return record
}

// Reset puts a record back to the zero value, even for a caller that is in the middle of using it.
func (n *Notes[K, T]) Reset(key K) {
	var zero T
	*n.Of(key) = zero
}
