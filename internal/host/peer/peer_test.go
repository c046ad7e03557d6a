package peer

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/host/link"
	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/kit"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func newKit() *kit.Kit { return must(kit.New("Test", nil, time.Now(), rand.Reader)) }

// start runs a watcher on loopback, for a server that is stamping in the term.
func start(t *testing.T, id *kit.Identity, term event.Term) *Watcher {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	w := NewWatcher(Config{
		Identity: id.Server, URL: func() string { return "https://" + listener.Addr().String() }, Log: slog.New(slog.DiscardHandler),
		Standing: func(context.Context, Claim) Standing { return Standing{Leading: true, Term: term} },
	})
	web := http.Server{Handler: w}
	go web.Serve(tls.NewListener(listener, link.ServerTLS(must(id.Leaves(nil, time.Now)).GetCertificate))) //nolint:errcheck // it ends only when it is closed
	t.Cleanup(func() {
		w.Close()
		web.Close()
	})
	return w
}

func seenBy(t *testing.T, w *Watcher) []Sighting {
	w.AwaitFirstRound(t.Context())
	return w.Since(time.Time{})
}

func TestOneIntroductionLetsBothSeeEachOther(t *testing.T) {
	// The same identity twice is a folder and a running copy of it.
	id := must(newKit().NewIdentity(rand.Reader))
	high := event.NewTerm(1<<31, 1)
	a, b := start(t, id, 7), start(t, id, high)
	a.Watch(b.cfg.URL())
	if seen := seenBy(t, a); len(seen) != 1 || seen[0].Term != high || !seen[0].Outranks(Standing{Term: 7}) || seen[0].Outranks(Standing{Term: high}) {
		t.Errorf("a saw %+v", seen)
	}
	if seen := seenBy(t, b); len(seen) != 1 || seen[0].Term != 7 || seen[0].Address != a.cfg.URL() {
		t.Errorf("b saw %+v", seen)
	}
}

func TestServerDoesNotSeeItselfUnderAnotherName(t *testing.T) {
	w := start(t, must(newKit().NewIdentity(rand.Reader)), 1)
	w.Watch(strings.Replace(w.cfg.URL(), "127.0.0.1", "localhost", 1))
	if seen := seenBy(t, w); len(seen) != 0 {
		t.Errorf("saw %+v", seen)
	}
}

func TestAnotherSitesServerIsNeitherSeenNorWatched(t *testing.T) {
	a, b := start(t, must(newKit().NewIdentity(rand.Reader)), 1), start(t, must(newKit().NewIdentity(rand.Reader)), 9)
	a.Watch(b.cfg.URL())
	if seen := append(seenBy(t, a), seenBy(t, b)...); len(seen) != 0 || len(b.asked) != 0 {
		t.Errorf("saw %+v, and b asks %v", seen, b.asked)
	}
}

func TestClaimIsGoodOnlyAsSigned(t *testing.T) {
	id := must(newKit().NewIdentity(rand.Reader)).Server
	stranger := must(newKit().NewIdentity(rand.Reader)).Server
	binding := bytes.Repeat([]byte{1}, 32)
	claim := Claim{Standing: Standing{Leading: true, Term: 5}}
	sealed := must(seal(claim, id, binding))
	if got, err := open(bytes.NewReader(sealed), id.Site, binding); err != nil || got.Term != 5 || got.Key != id.Cert.Key {
		t.Fatalf("got %+v, %v", got, err)
	}
	for name, text := range map[string][]byte{
		"from another connection": must(seal(claim, id, unbound)),
		"with a raised term":      bytes.Replace(sealed, []byte(`"5"`), []byte(`"6"`), 1),
		"from another site":       must(seal(claim, stranger, binding)),
		"cut short":               sealed[:len(sealed)/2],
		"empty":                   []byte("{}"),
	} {
		if _, err := open(bytes.NewReader(text), id.Site, binding); err == nil {
			t.Errorf("a claim %s was believed", name)
		}
	}
}

func TestPhonesRankBeforeTerms(t *testing.T) {
	ranked := []Standing{ // the lowest first
		{Leading: true},
		{Leading: true, Term: 7},
		{Leading: true, Term: 9},
		{Leading: true, HadPhones: true, Term: 5},
		{Leading: true, HadPhones: true, Phones: 1, Term: 8},
		{Leading: true, HadPhones: true, Phones: 3}, // just woken, and about to open a term
	}
	for i, s := range ranked {
		for j, other := range ranked {
			if s.Outranks(other) != (i > j) {
				t.Errorf("%+v outranks %+v: %v", s, other, i <= j)
			}
		}
	}
}
