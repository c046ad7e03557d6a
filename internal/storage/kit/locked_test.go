package kit

import (
	"crypto/rand"
	mathrand "math/rand/v2"
	"slices"
	"testing"

	"lifeboat/internal/model/event"
)

func TestALockedIdentityOpensToTheKitAndToEveryPhoneButTheBarred(t *testing.T) {
	id := must(laterKits(1)[1].NewIdentity(rand.Reader))
	dealers, random := id.Dealer().WithEarlier(), mathrand.New(mathrand.NewPCG(1, 2))
	phones := []event.PhoneID{1, 2, 3, 1<<31 - 1, 1 << 31, 1<<32 - 2, 1<<32 - 1}
	for range 6 {
		phone := event.PhoneID(random.Uint32())
		phones = append(phones, phone, phone^1)
	}
	for n := range len(phones) + 1 {
		random.Shuffle(len(phones), func(i, j int) { phones[i], phones[j] = phones[j], phones[i] })
		locked := id.LockForEveryKit(slices.Concat(phones[:n], []event.PhoneID{0})...)
		must(locked.Unlock(id.UnlockKey()))
		for i, phone := range phones {
			for _, dealer := range dealers {
				if _, err := locked.Unlock(dealer.KeysOf(phone).Secrets().KeyOf(id.Server.Cert.Key)); (err != nil) != (i < n) {
					t.Errorf("with %v barred, phone %d got %v", phones[:n], phone, err)
				}
			}
		}
	}
}
