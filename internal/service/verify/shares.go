package verify

import (
	"errors"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/share"
	"lifeboat/internal/storage/store"
)

var errUnsigned = errors.New("no server of the site signed it for this phone")

// auditShares checks a phone's shares. One phone's cannot be decoded, so the server's signature is the test.
func auditShares(st store.Store, known *roster.Roster) (sound int, damage []string) {
	held := share.Open(st)
	if len(held.Items()) == 0 {
		return 0, nil
	}
	owner, err := phone.IDOf(st)
	if err != nil {
		return 0, []string{"no share can be checked without the phone's identity: " + err.Error()}
	}
	for _, it := range held.Items() {
		s, err := held.Read(it)
		if err == nil && !s.Proved(owner, roster.EverSealed{Roster: known}) {
			err = errUnsigned
		}
		if err == nil {
			sound++
		} else {
			damage = append(damage, it.Fault(err))
		}
	}
	return sound, damage
}
