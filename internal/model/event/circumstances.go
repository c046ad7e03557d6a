package event

// Circumstances are flags that say what state the author's phone was in when it wrote an event. An ordinary event has none.
type Circumstances uint64

const (
	// ClockUnchecked says that the phone's clock may have jumped since a server last compared it with the site's.
	ClockUnchecked Circumstances = 1 << iota
	// ClockSetBack adds that the phone has seen its clock go backwards, which sleep cannot explain.
	ClockSetBack
	// NoServer says that the phone had no link to a server. Releases up to 0.8.0 set it only with InTouch.
	NoServer
	// InTouch adds that it was passing its writes to colleagues through a hub.
	InTouch
	// SignedIn says that the carer whom the body names as its "recorder", or else in "by", had given their PIN.
	SignedIn
	// WithoutPIN says that the site had carers on its roster, and that nobody's PIN vouches for the names in the body.
	WithoutPIN
	// NamesUnstamped says that a record which the event replaces had no stamp. NoServer allows for that without it.
	NamesUnstamped
	// VersionsJoined is on each correction from a release after 0.7.0, an outside system's too. Its author was shown a record that had been
	// sent again as one, so it withdraws the earlier versions as well.
	VersionsJoined
)

// Circumstances gives the flags that a write has whoever makes it.
func (w Write) Circumstances() Circumstances {
	if PlainName(w.Kind) == "correction" {
		return VersionsJoined
	}
	return 0
}

// WithCircumstances returns the fields with exactly those flags.
func (f Fields) WithCircumstances(c Circumstances) Fields {
	if c == 0 {
		return f.With(TagCircumstances, "")
	}
	return f.With(TagCircumstances, string(AppendNumbers(nil, uint64(c))))
}

// WrittenWhile reports whether the event has a flag.
func (f Fields) WrittenWhile(c Circumstances) bool {
	if f == "" {
		return false
	}
	flags, _, _ := cutNumber(f.Get(TagCircumstances))
	return Circumstances(flags)&c != 0
}
