package phone

import "lifeboat/internal/format/roster"

// LearnRoster takes records that did not come from the engine's server, as a spare hears them from a phone that calls.
// If they revoke that server, the link to it ends.
func (p *Phone) LearnRoster(pieces []roster.Piece) error {
	err := p.mergeRoster(pieces)
	if l := p.link; l != nil && l.server != nil && p.refuses(*l.server) {
		p.hangUp(errServerRevoked)
	}
	return err
}
