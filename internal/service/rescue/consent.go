package rescue

import (
	"crypto/ecdh"
	"errors"
	"fmt"
	"os"
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/run"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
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
	var consents []unlock.Consent
	left := map[string]unlock.LeftShares{} // most phones have the same
	for _, path := range paths {
		offer := offerOf(path)
		c.add(offer.Others...)
		consents = append(consents, offer.Consent)
		for _, shares := range offer.Left {
			left[string(pack.Encode(shares))] = shares
		}
	}
	for _, shares := range left {
		for _, given := range consents {
			// A share that is not needed is not used, since a false one would spoil the rest.
			c.add(slices.DeleteFunc(shares.Open(given), func(key unlock.RescueKey) bool {
				return unlock.Combine(key.Public, c.shares[key.Public]) != nil
			})...)
		}
	}
	return c
}

func (c consent) add(keys ...unlock.RescueKey) {
	for _, key := range keys {
		c.shares[key.Public] = append(c.shares[key.Public], key.Share)
	}
}

// offerOf is what a phone's rescue file has outside its box, or would have.
func offerOf(path string) (offer bundle.Locked) {
	file, _ := os.ReadFile(path)
	if locked, ok := bundle.ParseLocked(file); ok {
		locked.Others = append(locked.Others, locked.Key)
		return locked
	}
	if !folder.IsPhone(path) {
		return offer
	}
	st, err := folder.ReadStore(path, nil)
	if err != nil {
		return offer
	}
	defer st.Close()
	offer.Others = phone.RescueKeysOf(st)
	offer.Consent, offer.Left = phone.ConsentIn(st)
	return offer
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
