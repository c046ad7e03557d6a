package event

// NameBytes is the length of an event's kind, and of its entities' names.
func (e *Event) NameBytes() int {
	bytes := len(e.Kind)
	for _, entity := range e.Entities {
		bytes += len(entity.Type) + len(entity.Key)
	}
	return bytes
}
