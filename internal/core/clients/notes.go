package clients

// Notes are one part's own record of each client or each session. The zero value is ready to use.
// They cannot be listed, since a map's order would differ from run to run.
type Notes[K *Client | *Session, T any] struct{ records map[K]*T }

// Of is the record of a client or a session, which starts as the zero value. The record of a session that has closed
// is not kept, so a late job cannot leave one behind.
func (n *Notes[K, T]) Of(key K) *T {
	if record := n.records[key]; record != nil {
		return record
	}
	record := new(T)
	if c, ok := any(key).(*Session); ok && c.Closed {
		return record
	}
	if n.records == nil {
		n.records = map[K]*T{}
	}
	n.records[key] = record
	return record
}

// Reset puts a record back to the zero value, even for a caller that is in the middle of using it.
func (n *Notes[K, T]) Reset(key K) {
	record := n.records[key]
	if record == nil {
		return
	}
	*record = *new(T)
	if c, ok := any(key).(*Session); !ok || c.Closed {
		delete(n.records, key)
	}
}
