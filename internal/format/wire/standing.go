package wire

// A SiteStanding is what a server says of the history that a mirror's sync has just brought. It comes before Synced.
type SiteStanding struct {
	_       struct{} `cbor:",toarray"`
	State   string
	Missing int
	AsOf    int64 // the roll call's, in Unix milliseconds
	Stale   bool
	Events  int // how many the server had
	// Caveats is nil if they are the same as the last that were sent on this connection.
	Caveats *Caveats
	// MayLackRevocations is set while no phone has reached the server, whose disk may be an old one.
	MayLackRevocations bool
}

// Caveats are what a standing does not vouch for.
type Caveats struct {
	_               struct{} `cbor:",toarray"`
	Unheard, Except []string
}

// SyncSoon tells a mirror that its next sync would bring something that it is not sent unasked: a large body, history that has
// come back, or a rebuild's backlog.
type SyncSoon struct {
	_ struct{} `cbor:",toarray"`
}

func (*SiteStanding) kind() byte { return 235 }
func (*SyncSoon) kind() byte     { return 246 }

func init() {
	register[SiteStanding]()
	register[SyncSoon]()
}
