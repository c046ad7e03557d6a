package serverhost

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/store"
	"lifeboat/internal/storage/store/memstore"
)

// An inbound link gives what is put in it, and takes whatever it is sent.
type inbound chan []byte

func (inbound) Binding() []byte       { return nil }
func (inbound) Write(...[]byte) error { return nil }
func (inbound) Close() error          { return nil }

func (l inbound) Read() ([]byte, error) {
	if message, ok := <-l; ok {
		return message, nil
	}
	return nil, io.EOF
}

// A phone's speed is the gap between two of its messages. If a link waited for the server between them, a busy
// server would take fast phones for slow ones.
func TestALinkReadsOnWhileTheServerIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, st, source := rand.NewChaCha8([32]byte{1}), memstore.New(), clock.System()
		identity := must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random))
		s := must(server.Open(st, memstore.NewFileCache(), server.Config{Identity: identity}, source()))
		c := startCore(s, st, source, 1, alone(new(turnWatch)), slog.New(slog.DiscardHandler))
		defer c.stop()
		link, busy := make(inbound, 10), make(chan struct{})
		defer close(link)
		defer close(busy)
		go c.serve(link)
		synctest.Wait()

		c.feed(func(*server.Server) { <-busy })
		for range cap(link) {
			link <- wire.Encode(&wire.Ping{})
		}
		if synctest.Wait(); len(link) > 0 {
			t.Errorf("%d messages are unread", len(link))
		}
	})
}

func alone(turns *turnWatch) hooks {
	return hooks{hasPeers: func() bool { return false }, drained: func(*server.Server) {}, turns: turns}
}

// A gatedStore's syncs wait until its gate is closed.
type gatedStore struct {
	store.Store
	gate chan struct{}
}

func (s gatedStore) Sync() error {
	<-s.gate
	return s.Store.Sync()
}

func TestLinksReadOnlySoMuchWhileTheDiskHangs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		random, st, source := rand.NewChaCha8([32]byte{1}), gatedStore{memstore.New(), make(chan struct{})}, clock.System()
		identity := must(trust.NewServer(must(trust.NewSecret(random)), "test", 0, random))
		s := must(server.Open(st.Store, memstore.NewFileCache(), server.Config{Identity: identity}, source()))
		c := startCore(s, st, source, 1, alone(new(turnWatch)), slog.New(slog.DiscardHandler))
		defer c.stop()
		time.Sleep(2 * stallAfter)
		const links, each = 10, 40
		message := make([]byte, wire.MaxMessage)
		var all []inbound
		for range links {
			link := make(inbound, each)
			for range each {
				link <- message
			}
			close(link)
			all = append(all, link)
			go c.serve(link)
		}
		read := func() (bytes int) {
			time.Sleep(time.Second)
			for _, link := range all {
				bytes += (each - len(link)) * len(message)
			}
			return bytes
		}
		if got := read(); got > mostUndrained+links*len(message) {
			t.Errorf("%d MiB were read", got>>20)
		}
		if close(st.gate); read() != links*each*len(message) {
			t.Error("the rest was not read once the disk answered")
		}
	})
}
