package control

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
	"lifeboat/internal/storage/store/diskstore"
)

// A spare is a backend with no server of its own.
type spare struct{}

func (spare) Do(context.Context, func(*server.Server)) error { return serverhost.ErrSpare }

func (spare) Peek(context.Context, func(*server.Server)) error { return serverhost.ErrSpare }

func (spare) Role() serverhost.Role {
	return serverhost.Role{Spare: true, Copy: &serverhost.Copy{Entries: 7}}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func publish(t *testing.T) (dir string, e *Endpoint) {
	dir = filepath.Join(t.TempDir(), strings.Repeat("a long name, é%", 10))
	check(t, os.Mkdir(dir, 0o700))
	e, err := Listen(dir, spare{}, nil)
	check(t, err)
	t.Cleanup(func() { e.Close() })
	check(t, e.Publish())
	return dir, e
}

func TestSpareSaysSoAndRefusesChanges(t *testing.T) {
	dir, _ := publish(t)
	if status, err := NewClient(dir).Status(t.Context()); err != nil || status.State != Spare || status.Events != 7 {
		t.Errorf("got %+v, %v", status, err)
	}
	if _, err := NewClient(dir).Invite(t.Context(), "amal", "", false); err == nil || err.Error() != serverhost.ErrSpare.Error() {
		t.Errorf("an invitation: %v", err)
	}
}

// A fullDisk is a backend that can make nothing durable.
type fullDisk struct{ *serverhost.Stopped }

func (fullDisk) Do(context.Context, func(*server.Server)) error { return serverhost.ErrDiskFull }

func TestFullDiskIsAStateAndClaimsNothing(t *testing.T) {
	dir := t.TempDir()
	k, err := kit.New("Ridge", nil, time.Now(), rand.Reader)
	check(t, err)
	blank, err := folder.OpenServer(dir, k, diskstore.Options{})
	check(t, err)
	check(t, blank.Close())
	stopped, err := serverhost.ReadStopped(dir, nil, nil)
	check(t, err)
	defer stopped.Close()
	status, err := handlers{backend: fullDisk{stopped}}.status(t.Context(), struct{}{})
	if err != nil || status.State != DiskFailed || status.Role.DiskError == "" {
		t.Errorf("got %+v, %v", status, err)
	}
	if held := status.InMemory; held == nil || held.State != server.Rebuilding {
		t.Errorf("in memory: %+v", held)
	}
}

func TestOnlyTheFoldersOwnRunningServerAnswers(t *testing.T) {
	rewrite := func(dir string, tk ticket) string {
		text, err := json.Marshal(tk)
		check(t, errors.Join(err, os.WriteFile(filepath.Join(dir, ticketFile), text, 0o600)))
		return dir
	}
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer other.Close()
	for name, spoil := range map[string]func(dir string, e *Endpoint) string{
		"never served":         func(string, *Endpoint) string { return t.TempDir() },
		"a copy of the folder": func(_ string, e *Endpoint) string { return rewrite(t.TempDir(), e.ticket) },
		"stopped":              func(dir string, e *Endpoint) string { e.Close(); return dir },
		"a damaged ticket":     func(dir string, _ *Endpoint) string { return rewrite(dir, ticket{}) },
		"the wrong secret": func(dir string, e *Endpoint) string {
			return rewrite(dir, ticket{Address: e.ticket.Address, Ask: "guess", Answer: e.ticket.Answer})
		},
		"another program on the port": func(dir string, e *Endpoint) string {
			return rewrite(dir, ticket{Address: other.Listener.Addr().String(), Ask: e.ticket.Ask, Answer: e.ticket.Answer})
		},
	} {
		if _, err := NewClient(spoil(publish(t))).Role(t.Context()); !errors.Is(err, ErrNotRunning) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestPublishingAgainTakesNoNewFile(t *testing.T) {
	dir, e := publish(t)
	before, errBefore := os.Stat(filepath.Join(dir, ticketFile))
	check(t, e.Publish())
	after, errAfter := os.Stat(filepath.Join(dir, ticketFile))
	if check(t, errors.Join(errBefore, errAfter)); !os.SameFile(before, after) {
		t.Error("a full disk would have had no room for it")
	}
}

func TestDescribe(t *testing.T) {
	for want, standing := range map[string]server.Standing{
		"whole as of 2027-01-05T02:58:00Z; except phone b, written off": {
			State: server.Whole, AsOf: time.Date(2027, 1, 5, 2, 58, 0, 0, time.UTC), Except: []string{"phone b, written off"},
		},
		"gaps; 3 missing; not heard: a, b":                                    {State: server.Gaps, Missing: 3, Unheard: []string{"a", "b"}},
		"caught-up; not heard: a, b, c, d, e, f, g, h, i, j, k, l and 2 more": {State: server.CaughtUp, Unheard: strings.Split("abcdefghijklmn", "")},
	} {
		if got := Describe(standing); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

func TestAHoleIsWrittenAsItsTypeEncodes(t *testing.T) {
	for _, hole := range []server.Hole{{}, {Author: `Ä "b"`, Kind: "note\n", Time: time.UnixMilli(1_800_000_000_250).UTC(), WrittenOff: true}} {
		want, err := json.Marshal(hole)
		check(t, err)
		if got := appendHole(nil, hole); string(got) != string(want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
