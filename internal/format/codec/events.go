package codec

import "lifeboat/internal/model/event"

// EncodeEvents packs events that have no stamp, as an index and its bodies.
func EncodeEvents(events []event.Event, effort Effort) (index, bodies []byte) {
	entries := make([]event.Entry, len(events))
	for i, e := range events {
		entries[i].Event = e
	}
	return EncodeIndex(entries, effort), EncodeBodies(event.Pointers(entries), effort)
}

// DecodeEvents unpacks count events. It fails once their bodies pass limit bytes in all.
func DecodeEvents(index, bodies []byte, count, limit int) ([]event.Event, error) {
	entries, err := DecodeIndex(index, event.Position{}, count)
	if err != nil {
		return nil, err
	}
	if err := DecodeBodies(bodies, event.Pointers(entries), limit); err != nil {
		return nil, err
	}
	events := make([]event.Event, len(entries))
	for i := range entries {
		events[i] = entries[i].Event
	}
	return events, nil
}
