package native

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/link"
	"lifeboat/internal/service/app"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/store/cryptstore"
	"lifeboat/internal/storage/store/diskstore"
)

// screenGoneAfter is how long after a screen's last turn the engine takes it to be closed. An open one rests for a second.
const screenGoneAfter = 3 * time.Second

// A site is the app at work on one site's folder.
type site struct {
	cfg             Config
	dir             string
	records, charts *folder.Store
	app             *app.App
	noteStopped     func()

	workedAt, shownAt atomic.Pointer[time.Time] // when a screen last gave the engine a turn; and a visible screen
	joins             atomic.Int32              // how many are under way
	retired           atomic.Bool
	// replacesRetired is set on the blank site that follows an erasure, until it joins. A screen that was hidden
	// meanwhile must still be told that the phone has retired.
	replacesRetired atomic.Bool

	inUse  sync.RWMutex // each call holds it for reading
	closed bool
}

// openSite keeps the first site in the data folder itself, where the other `lifeboat phone` commands look.
func openSite(cfg Config, name string) (_ *site, err error) {
	s := &site{cfg: cfg, dir: cfg.Dir}
	if name != firstStore {
		s.dir = filepath.Join(cfg.Dir, "sites", name)
	}
	options := diskstore.Options{Revertible: phone.Revertible, Vital: phone.Vital, Spillable: phone.Spillable}
	s.records, err = folder.OpenPhoneWith(keysOf(s.dir, cfg.Shell), s.dir, options)
	if cfg.Shell != nil && (errors.Is(err, folder.ErrNoKey) || errors.Is(err, cryptstore.ErrWrongKey)) { // there is no backup to put back
		return nil, errors.New("the records cannot be read with this device's key. Restart the phone and, if that does not help, take it to the operator")
	} else if err != nil {
		return nil, err
	}
	cache, shred := s.openCharts()
	s.app, err = app.Open(app.Config{
		Store: s.records, Cache: cache, Shred: shred, Dial: link.Dialer{}.Dial, Zone: cfg.Zone, Clock: deviceClock(),
		SyncPeriod: cfg.SyncPeriod, CopiedWhileRunning: folder.CopiedWhileRunning(s.dir), StartHost: s.startHost,
		Allowance: func() int64 { return s.records.FollowSpace(s.dir, s.budgetFor) }, Reserve: s.reserve(),
	})
	if err != nil {
		return nil, errors.Join(err, s.records.Close(), s.closeCharts())
	}
	s.noteStopped = folder.NoteRunning(s.dir)
	return s, nil
}

// reserve is nil if a budget has been set, which stands whatever the storage does.
func (s *site) reserve() func(bytes int64) error {
	if s.cfg.Budget != 0 {
		return nil
	}
	return folder.ReserveIn(s.dir)
}

func (s *site) budgetFor(used, free int64) int64 {
	return cmp.Or(s.cfg.Budget, phone.BudgetFor(used, free))
}

// call runs one of a screen's requests.
func (s *site) call(method string, argument []byte) ([]byte, error) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	switch {
	case method == "work" && (s.retired.Load() || s.replacesRetired.Load()):
		return json.Marshal(app.Status{Retired: true})
	case s.closed:
		return nil, errors.New("this site has been closed")
	case method == "work":
		return s.workForScreen(argument)
	case method == "join":
		s.replacesRetired.Store(false)
		s.joins.Add(1)
		defer s.joins.Add(-1)
	}
	return s.app.Call(method, argument)
}

func (s *site) workForScreen(argument []byte) ([]byte, error) {
	var on app.Occasion
	if err := json.Unmarshal(argument, &on); err != nil {
		return nil, err
	}
	s.workedAt.Store(new(time.Now()))
	if on.Visible {
		s.shownAt.Store(new(time.Now()))
	}
	status, err := s.work(on)
	if err != nil {
		return nil, err
	}
	return json.Marshal(status)
}

func (s *site) work(on app.Occasion) (app.Status, error) {
	status, err := s.app.Work(on)
	if status.Retired {
		s.retired.Store(true)
	}
	return status, err
}

func recent(at *atomic.Pointer[time.Time]) bool {
	return time.Since(*cmp.Or(at.Load(), &time.Time{})) < screenGoneAfter
}

// tend passes on the device's news, and gives the app its turn if no screen is doing so. It reports whether there is more to do.
func (s *site) tend(ctx context.Context) (busy bool) {
	s.inUse.RLock()
	defer s.inUse.RUnlock()
	host := s.app.Host()
	if host == nil {
		return false
	}
	s.followDevice(ctx, host)
	if recent(&s.workedAt) {
		return false
	}
	status, _ := s.work(app.Occasion{}) // it fails only while the phone is joining
	return status.Busy
}

func (s *site) close() error {
	if host := s.app.Host(); host != nil {
		host.Leave()
		host.Close() // this ends a call that is waiting for a full disk
	}
	s.inUse.Lock()
	defer s.inUse.Unlock()
	s.closed = true
	s.app.Close()
	defer s.noteStopped()
	return errors.Join(s.records.Close(), s.closeCharts())
}

// keysOf gives the place for the key of the store in a folder.
func keysOf(dir string, shell *Shell) folder.KeyFiles {
	if shell == nil {
		return folder.KeyFilesOf(dir)
	}
	return folder.KeyFilesOf(dir).SealedBy(shell.key)
}
