package wire

import (
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/trust"
)

// KitWord is where a phone stands on a change of kit. It is sent after each Welcome and whenever it changes, once the
// phone has anything to say.
type KitWord struct {
	_       struct{}      `cbor:",toarray"`
	Follows trust.KitCode // the kit that is in force on the phone; zero for the site's first
	// Code is the kit that the phone's user has agreed to, if Agreement is set.
	Code      trust.KitCode
	Agreement *roster.Agreement
}

func (*KitWord) kind() byte { return 213 }

func init() { register[KitWord]() }
