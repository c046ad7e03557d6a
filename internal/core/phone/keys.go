package phone

import (
	"errors"
	"fmt"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/store"
)

const (
	keysKey         = "pkeys"
	groupSecretsKey = "pkeys-groups"
)

var errNoKeys = errors.New("that server is locked, and this phone has not been given the means to unlock it; it needs another phone, or the kit")

// Keys is what a server has given this phone for unlocking servers and locking rescue files. It is nil if none has.
func (p *Phone) Keys() *unlock.PhoneKeys { return KeysOf(p.store) }

// KeysOf is Keys for a phone that is not running.
func KeysOf(st store.Store) *unlock.PhoneKeys {
	keys := new(unlock.PhoneKeys)
	if pack.Load(st, keysKey, keys) != nil {
		return nil // the next server gives them again
	}
	_ = pack.Load(st, groupSecretsKey, &keys.Groups) // likewise
	return keys
}

func (p *Phone) onKeys(m *wire.Keys) {
	p.setAsideRivalKeys(m.Keys.Rescue)
	p.store.Put(keysKey, pack.Record(m.Keys))
	p.store.Put(groupSecretsKey, pack.Record(m.Groups))
}

// forgetUnlockSecret leaves a phone that is erasing itself unable to open a server's disk. It keeps its rescue keys, which
// lock whatever it must still hold.
func (p *Phone) forgetUnlockSecret() {
	if keys := p.Keys(); keys != nil && keys.Secret != (unlock.Secret{}) {
		p.store.Delete(groupSecretsKey)
		p.store.Delete(keysKey) // so that a store which shreds what is deleted does that
		p.store.Put(keysKey, pack.Record(unlock.PhoneKeys{Rescue: keys.Rescue}))
	}
}

// onAskKey gives a locked server the key to its disk, unless this phone knows that server to be revoked.
func (p *Phone) onAskKey(m *wire.AskKey) error {
	keys := p.Keys()
	if keys == nil || keys.Secret == (unlock.Secret{}) {
		return errNoKeys
	}
	answer, err := keys.Secrets().Answer(m.Request, p.id.Site, p.refuses, p.cfg.Random)
	switch {
	case errors.Is(err, unlock.ErrRevoked):
		return errServerRevoked
	case err != nil:
		return fmt.Errorf("%w: %w", ErrRefused, err)
	}
	p.send(&wire.GiveKey{Answer: answer})
	return nil
}
