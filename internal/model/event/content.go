package event

import "encoding/binary"

// ContentSum tells apart two writes that a cloned device has given one id. It leaves out what an import may drop or restate.
func (e *Event) ContentSum() uint64 {
	content := Event{Time: e.Time, Kind: e.Kind, Entities: e.Entities, Body: e.Body}
	if e.Detached() { // it has the same sum bare as whole
		hash := e.Blob().Hash
		content.Body = hash[:]
	}
	sum := Digest(content.Append(nil))
	return binary.BigEndian.Uint64(sum[:])
}
