package app

import (
	"crypto/rand"

	"lifeboat/internal/clinic/identity"
)

// An Unknown is the wristband and the alias for a patient who cannot give a name.
type Unknown struct {
	Key   string `json:"key"`
	Alias string `json:"alias"`
}

func unknown(any) (u Unknown, err error) {
	u.Key, u.Alias, err = identity.Unknown(rand.Reader)
	return u, err
}
