package rescue

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"os"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/folder"
)

// consent is what has been gathered to open rescue files: the kit's keys, or phones' shares.
type consent struct {
	kit    *unlock.Dealer              // nil without the kit
	shares map[[32]byte][]unlock.Share // by public key
}

// gatherConsent takes the shares of every phone given, as a file or as a folder. It skips a path that cannot be read,
// which is reported when its records are wanted.
func gatherConsent(paths []string, kit *unlock.Dealer) consent {
	c := consent{kit: kit, shares: map[[32]byte][]unlock.Share{}}
	for _, path := range paths {
		file, _ := os.ReadFile(path)
		if locked, ok := bundle.ParseLocked(file); ok {
			c.add(locked.Key)
			c.add(locked.Others...)
		} else if folder.IsPhone(path) {
			c.addFolder(path)
		}
	}
	return c
}

func (c consent) add(keys ...unlock.RescueKey) {
	for _, key := range keys {
		c.shares[key.Public] = append(c.shares[key.Public], key.Share)
	}
}

func (c consent) addFolder(dir string) {
	st, err := folder.ReadStore(dir, nil)
	if err != nil {
		return
	}
	defer st.Close()
	c.add(phone.RescueKeysOf(st)...)
}

// open reads a rescue file, locked or not.
func (c consent) open(file []byte) (bundle.Bundle, error) {
	locked, ok := bundle.ParseLocked(file)
	if !ok {
		return bundle.Parse(file)
	}
	key := locked.Key
	if c.kit != nil {
		if private := c.kit.Private(key.Public); private != nil {
			return locked.Open(private)
		}
		return bundle.Bundle{}, errors.New("it is not from the site of that kit")
	}
	if private := unlock.Combine(key.Public, c.shares[key.Public]); private != nil {
		return locked.Open(private)
	}
	phones := map[event.PhoneID]bool{}
	for _, share := range c.shares[key.Public] {
		phones[share.Phone] = true
	}
	if len(phones) >= key.Quorum {
		return bundle.Bundle{}, errors.New("it is locked, and one of the phones given has a false share of its key; leave each out in turn")
	}
	return bundle.Bundle{}, fmt.Errorf("it is locked, and takes %d of the site's phones to open, where you gave %d; add more, or give --kit FILE", key.Quorum, len(phones))
}

// holderKeys is the keys that may open the copies on holders' phones. It takes the kit, or three phones, to find the right one.
func (c consent) holderKeys() (keys []run.Key) {
	for _, dealer := range c.kit.WithEarlier() {
		keys = append(keys, dealer.HolderKey())
	}
	for public, shares := range c.shares {
		if private := unlock.Combine(public, shares); private != nil {
			keys = append(keys, unlock.HolderKeyOf(private))
		}
	}
	return keys
}

// rescueKeys is the private half of each rescue key that the kit or the phones' shares give.
func (c consent) rescueKeys() (keys []*ecdh.PrivateKey) {
	for public, shares := range c.shares {
		private := unlock.Combine(public, shares)
		if private == nil && c.kit != nil {
			private = c.kit.Private(public)
		}
		if private != nil {
			keys = append(keys, private)
		}
	}
	return keys
}
