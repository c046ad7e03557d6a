package phone

import (
	"errors"
	"slices"

	"lifeboat/internal/format/share"
	"lifeboat/internal/format/wire"
)

// A mirror keeps the shares that its leader has yet to decode, until it has their records. It offers them to every later leader.

// reportPile follows a welcome.
func (p *Phone) reportPile() {
	for names := range slices.Chunk(p.pile, wire.MaxPileNames) {
		p.send(&wire.PileHeld{Names: names})
	}
}

func (p *Phone) onPiled(m *wire.Piled) error {
	if m.Share == nil {
		return nil
	}
	if p.mirror == nil || !m.Share.Share.Valid() {
		return errors.New("an unexpected share")
	}
	name := share.Park(p.store, *m.Share, m.Doubted)
	if !slices.Contains(p.pile, name) {
		p.pile = append(p.pile, name)
	}
	p.send(&wire.PileHeld{Names: []share.Parked{name}})
	return nil
}

// dropDecoded deletes the shares whose records the mirror has.
func (p *Phone) dropDecoded() {
	p.pile = slices.DeleteFunc(p.pile, func(name share.Parked) bool {
		decoded := p.runStore.Holdings().Whole.Covers(name.Block.Span)
		if decoded {
			name.Delete(p.store)
		}
		return decoded
	})
}
