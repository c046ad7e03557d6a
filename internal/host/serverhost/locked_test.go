package serverhost

import (
	"crypto/rand"
	"errors"
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/peer"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

func TestAWrongKeyChangesNothingAndTheRightOneCostsOneRoundTrip(t *testing.T) {
	t.Parallel()
	dir, k := t.TempDir(), must(kit.New("Test", nil, time.Now(), rand.Reader))
	f := must(folder.OpenServer(dir, k, diskstore.Options{}))
	check(errors.Join(f.SetLock(unlock.OwnKit), f.Close()))
	s := run(t, Config{Dir: dir})
	offer := func(secret unlock.Secret) error {
		conn := must(link.Dialer{}.Dial(t.Context(), s.URL()))
		defer conn.Close()
		check(conn.Write(wire.Encode(&wire.Hello{Version: wire.Version})))
		request := must(expect[*wire.AskKey](conn)).Request
		answer := must(unlock.Secrets{secret}.Answer(request, k.Site(), func(trust.Cert) bool { return false }, rand.Reader))
		check(conn.Write(wire.Encode(&wire.GiveKey{Answer: answer})))
		_, err := expect[*wire.Challenge](conn)
		return err
	}
	if err := offer(unlock.Secret{1}); err == nil || !s.Locked() {
		t.Errorf("after a wrong key the link gave %v, and locked is %v", err, s.Locked())
	}
	if err := offer(k.Dealer().Secret); err != nil || s.Locked() {
		t.Errorf("after the right key the link gave %v, and locked is %v", err, s.Locked())
	}
	request := must(f.Identity.Lock().Credential.Ask(rand.Reader)).Request
	if _, err := peer.AskKey(t.Context(), link.Dialer{}, s.URL(), request); err == nil {
		t.Error("a server with no roster gave a key")
	}
}
