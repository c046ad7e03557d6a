package phone

import "lifeboat/internal/format/wire"

// Needs is what the site wants of a phone's user.
type Needs struct {
	// WaitingFor is about how many more phones the server needs for its rebuild, as it last said.
	WaitingFor int
	// Troubles is what protection the site has lost, as the server last said.
	Troubles wire.Troubles
	// Retiring is set while the phone hands over its records, which it does only while it is connected.
	Retiring bool
	// Retired is set once the server knows that it has. Its host must then delete its store.
	Retired bool
}

// Needs says what the site wants of the phone's user.
func (p *Phone) Needs() (n Needs) {
	if l := p.link; l != nil && l.welcomed {
		n.WaitingFor = l.news.WaitingFor
		n.Troubles = l.news.Troubles
		n.Retired = p.id.retired && l.revoked && l.ponged
	}
	n.Retiring = p.id.retired || p.self().Retiring && !p.self().Revoked && (p.link == nil || !p.link.revoked)
	return n
}
