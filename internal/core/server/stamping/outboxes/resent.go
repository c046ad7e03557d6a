package outboxes

// A write that the last server stamped should keep that stamp. So an outbox that may have such writes waits until the
// stamps that could be theirs have been fetched. A wrong guess costs only a second stamp, which applies nothing.

// Resent says how much of the last server's tail could have stamps of an outbox's writes.
type Resent int

// The values of Resent.
const (
	NoneResent Resent = iota
	// FewResent is the writes that a phone sent before it found that its server was gone. Any stamps are that server's last.
	FewResent
	// ManyResent is writes whose stamps could be anywhere in the tail.
	ManyResent
)

// mostInFlight is how many writes a busy phone may send to a dead server before it gives up on it.
const mostInFlight = 32

// AwaitsStamps reports whether stamps that could belong to such writes are still to be taken in.
func (t Turn) AwaitsStamps(r Resent) bool {
	return r == FewResent && t.EndComing() || r == ManyResent && t.TailComing()
}

func (b *Outboxes) resent(o *outbox) Resent {
	switch {
	case o.resent == 0:
		return NoneResent
	case o.resent > mostInFlight || len(o.stamped.Minus(b.history.Ledger.Known())) > 0:
		return ManyResent
	}
	return FewResent
}
