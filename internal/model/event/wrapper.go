package event

// WrapperTag stands in the place of a token's tag on a wrapper: an entry in which a server keeps a record that awaits review.
// No token has it, and no author can set it. Package held defines a wrapper's body.
const WrapperTag TokenTag = 1 << 31

// WrapperChart is the one entity that wrappers name. It is no patient, so no chart can show a wrapped record.
var WrapperChart = Entity{Type: "lifeboat", Key: "review"}

// IsWrapper reports whether the event is one.
func (e *Event) IsWrapper() bool { return e.ID.Phone == 0 && e.Caller().Token == WrapperTag }
