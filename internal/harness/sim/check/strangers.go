package check

import "lifeboat/internal/format/wire"

// SaysNothing checks that a message to a stranger, or to a revoked phone, carries no record and no roster.
func SaysNothing(from, to string, m wire.Message) error {
	switch m := m.(type) {
	case *wire.Hello, *wire.Challenge, *wire.Refusal, *wire.Ping, *wire.AskRoster, *wire.Ask, *wire.AskOutbox, *wire.AskExcluded, *wire.AskSymbols, *wire.AskLog, *wire.Read, *wire.Erase,
		*wire.AskCarried, *wire.DropCarried, *wire.ProvedCarried, *wire.DropExcluded: // these name only ids or marks that the phone has listed
		return nil
	case *wire.Welcome:
		if m.Revoked && len(m.Pieces) == 0 {
			return nil
		}
	}
	return finding(ErrStranger, "%s sent %s a %T", from, to, m)
}
