package event

// NameBytes is the length of an event's kind, its entities' names and its fields: the parts of its index that vary most in size.
func (e *Event) NameBytes() int {
	bytes := len(e.Kind) + len(e.Fields)
	for _, entity := range e.Entities {
		bytes += len(entity.Type) + len(entity.Key)
	}
	return bytes
}
