package rescue

import (
	"crypto/ecdh"
	"crypto/ed25519"
	"errors"
	"fmt"
	"os"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/service/rescue/bundle"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store"
)

// errEmpty is for the folder of a phone that has retired, and so has nothing that others lack.
var errEmpty = errors.New("there is no phone in that folder; it may have been retired, and erased itself")

// Read merges one or more phones, each given as its folder or as its rescue file. The kit may be nil.
func Read(paths []string, k *kit.Kit) (*History, error) {
	var pool Pool
	var handoverKeys []*ecdh.PrivateKey // they open what holders locked under 0.7.0 or earlier
	if k != nil {
		keys := k.Keys()
		handoverKeys = keys.HandoverKeys()
		for _, of := range append(keys.Earlier(), keys) {
			pool.DirectoryKeys = append(pool.DirectoryKeys, of.DirectoryKey())
		}
	}
	for _, path := range paths {
		if absent := folder.AbsentEnrolments(path); len(absent) > 0 {
			pool.report.Damage, pool.report.Unnamed = append(pool.report.Damage, absent...), append(pool.report.Unnamed, path)
		}
	}
	paths, foreign, err := enrolmentsOf(paths, k)
	if err != nil {
		return nil, err
	}
	pool.report.Foreign = foreign
	consent := gatherConsent(paths, dealerOf(k))
	openers := append(consent.rescueKeys(), handoverKeys...)
	pool.HolderKeys = consent.holderKeys()
	var nameless []bundle.Bundle // they go last, and are taken to be of the others' site
	for _, path := range paths {
		b, err := readPhone(path, consent)
		if errors.Is(err, errEmpty) && len(pool.report.Empty) < len(paths)-1 {
			pool.report.Empty = append(pool.report.Empty, path)
			continue
		}
		for i, carried := range b.Carried {
			b.Carried[i], _ = carried.Unlock(openers...) // one that stays locked is reported as missing
		}
		if err == nil && b.Site == (trust.Key{}) {
			nameless = append(nameless, b)
		} else if err == nil {
			err = pool.Add(b)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
	}
	for _, b := range nameless {
		b.Site = pool.site
		if err := pool.Add(b); err != nil {
			return nil, err
		}
	}
	return pool.Merge()
}

func dealerOf(k *kit.Kit) *unlock.Dealer {
	if k == nil {
		return nil
	}
	return k.Dealer()
}

func readPhone(path string, consent consent) (bundle.Bundle, error) {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		file, err := os.ReadFile(path)
		if err != nil {
			return bundle.Bundle{}, err
		}
		return consent.open(file)
	}
	if entries, err := os.ReadDir(path); err == nil && len(entries) == 0 {
		return bundle.Bundle{}, errEmpty
	}
	if !folder.IsPhone(path) {
		return bundle.Bundle{}, errors.New("it is not a phone's folder")
	}
	st, err := folder.ReadStore(path, nil)
	if err != nil {
		return bundle.Bundle{}, err
	}
	defer st.Close()
	p, err := phone.Open(st, phone.Config{LeaveUnreadableWrites: true}) // its note of a new boot stays in memory
	switch {
	case errors.Is(err, phone.ErrNotEnrolled) && phone.LostIdentity(st):
		return readNameless(st, path)
	case errors.Is(err, phone.ErrNotEnrolled):
		return bundle.Bundle{}, errEmpty
	case err != nil:
		return bundle.Bundle{}, err
	}
	return bundle.Of(p), nil
}

// readNameless reads what is left of a phone whose identity is damaged. A mirror is the engine that needs none.
func readNameless(st store.Store, path string) (bundle.Bundle, error) {
	p, err := phone.OpenMirror(st, trust.Server{Secret: make(trust.Secret, ed25519.PrivateKeySize)}, nil)
	if err != nil {
		return bundle.Bundle{}, err
	}
	b := bundle.Of(p)
	b.Self.Name = path
	return b, nil
}
