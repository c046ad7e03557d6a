package unlock

import (
	"bytes"
	"crypto/rand"
	"errors"
	"testing"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func questionOf(root trust.Secret) Question {
	server := must(trust.NewServer(root, "Test", 0, rand.Reader))
	return must(must(NewCredential(server, rand.Reader)).Ask(rand.Reader))
}

func TestOnlyAnUnrevokedServerOfTheSiteIsGivenItsOwnKey(t *testing.T) {
	root, secret := must(trust.NewSecret(rand.Reader)), Secrets{{1}, {2}}
	good, stolen := questionOf(root), questionOf(root)
	answer := func(r Request) ([]byte, error) {
		return secret.Answer(r, root.Key(), func(server trust.Cert) bool { return server.Key == stolen.Request.Cert.Key }, rand.Reader)
	}
	box := must(answer(good.Request))
	if key := must(good.Read(box)); !bytes.Equal(key, secret.KeyOf(good.Request.Cert.Key)) || bytes.Equal(key, secret.KeyOf(stolen.Request.Cert.Key)) {
		t.Error("the answer is not that server's own key")
	}
	if _, err := stolen.Read(box); err == nil {
		t.Error("another server read the answer")
	}
	if _, err := answer(stolen.Request); !errors.Is(err, ErrRevoked) {
		t.Errorf("a revoked server got %v", err)
	}
	borrowed, redirected := stolen.Request, good.Request
	borrowed.Cert = good.Request.Cert
	redirected.ReplyTo = stolen.Request.ReplyTo
	for what, r := range map[string]Request{
		"another's certificate": borrowed, "another reply key": redirected, "another site": questionOf(must(trust.NewSecret(rand.Reader))).Request,
	} {
		if _, err := answer(r); !errors.Is(err, ErrStranger) {
			t.Errorf("a request with %s got %v", what, err)
		}
	}
}

func TestARescueKeyTakesItsQuorumOfAnyPhones(t *testing.T) {
	dealer := NewDealer([32]byte{1})
	phones := []event.PhoneID{1, 2, 77, 1 << 31, 1<<32 - 1}
	for i, key := range dealer.KeysOf(1).Rescue {
		for subset := range 1 << len(phones) {
			var shares []Share
			for n, phone := range phones {
				if subset>>n&1 == 1 {
					shares = append(shares, NewDealer([32]byte{1}).KeysOf(phone).Rescue[i].Share)
				}
			}
			enough := len(shares) >= key.Quorum
			got := Combine(key.Public, append(shares, shares...))
			if (got != nil) != enough || enough && !got.Equal(dealer.Private(key.Public)) {
				t.Errorf("%d phones, each twice, with a quorum of %d: opened is %v", len(shares), key.Quorum, got != nil)
			}
		}
	}
}
