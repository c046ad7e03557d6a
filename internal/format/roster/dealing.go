package roster

// A Dealing says how far the phones have come in getting a kit's keys, after an upgrade or a change of kit. It is on the
// roster so that a replacement, too, knows that another shift may be unable to unlock it.
type Dealing struct {
	_   struct{} `cbor:",toarray"`
	Kit int      // how many changes led to the kit
	// Time is about when a phone that lacked the keys was last given them, in Unix milliseconds.
	Time int64
	// First is set if some phones may have no keys of any kit.
	First bool
	// Over is set once no more phones are waited for.
	Over bool
}

func (r *Roster) noteDealing(d Dealing) {
	if d.Kit > r.kit.Changes() {
		return
	}
	if known := r.dealing; d.Kit > known.Kit || d.Kit == known.Kit && !known.Over {
		r.dealing = d
	}
}

// Dealing is the latest word on the latest kit's keys. It is zero at a site whose phones all got theirs as they joined.
func (r *Roster) Dealing() Dealing { return r.dealing }
