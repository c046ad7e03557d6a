package wire

import "lifeboat/internal/model/unlock"

// Keys goes just before a Welcome, to a phone whose Proof shows that it lacks them. So they are on the phone's disk by
// the time that its Report arrives.
type Keys struct {
	_      struct{} `cbor:",toarray"`
	Keys   unlock.PhoneKeys
	Groups unlock.Secrets // those of Keys
}

// UnlocksSince is the first protocol that has AskKey and GiveKey. No later one may change them, or a server that has been
// upgraded could not be unlocked by its phones.
const UnlocksSince = 5

// AskKey is a locked server's answer to a Hello. The Challenge follows once the server has its key.
type AskKey struct {
	_       struct{} `cbor:",toarray"`
	Request unlock.Request
}

// GiveKey answers an AskKey.
type GiveKey struct {
	_      struct{} `cbor:",toarray"`
	Answer []byte
}

// RivalKeys goes before a phone's Report, if it has shares of the keys of a kit that lost to the one in force.
type RivalKeys struct {
	_    struct{} `cbor:",toarray"`
	Keys []unlock.RescueKey
}

// MostRivalKeys is how many of those a phone keeps.
const MostRivalKeys = 48

func (*RivalKeys) kind() byte { return 224 }
func (*Keys) kind() byte      { return 210 }
func (*AskKey) kind() byte    { return 211 }
func (*GiveKey) kind() byte   { return 212 }

func init() {
	register[Keys]()
	register[RivalKeys]()
	register[AskKey]()
	register[GiveKey]()
}
