package native

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/folder"
)

const tendEvery = 250 * time.Millisecond

// Config is what the native app is started with.
type Config struct {
	Dir        string
	Version    string        // the program's, for the screens
	Zone       string        // the name of the device's time zone
	Servers    []string      // addresses to try as well as those that the phone knows
	SyncPeriod time.Duration // by default, the engine's
	Budget     int64         // the bytes that the records may take; by default that follows the free storage
	Powered    bool          // the device is always on
	NoMDNS     bool
	NoHub      bool   // like a browser, it dials other phones and does not listen for them
	Port       int    // on which to listen for other phones, if it is free
	Shell      *Shell // nil on a laptop, which is always awake and keeps its keys in files
	Log        *slog.Logger
}

// A Phone is the running app. Its methods are safe for concurrent use.
type Phone struct {
	cfg  Config
	lock io.Closer

	mu       sync.Mutex // guards all below
	settings *settings
	site     *site // nil if it could not be opened
	failure  error // why not
}

// Open starts the engine on the site that the phone was last working in.
func Open(cfg Config) (*Phone, error) {
	if folder.IsServer(cfg.Dir) {
		return nil, fmt.Errorf("%s is a server's folder; a phone needs a folder of its own", cfg.Dir)
	}
	own := filepath.Join(cfg.Dir, "app")
	if err := durable.MkdirAll(own); err != nil {
		return nil, err
	}
	lock, err := durable.Lock(own)
	if err != nil {
		return nil, fmt.Errorf("cannot use %s; is the app running already? %w", cfg.Dir, err)
	}
	p := &Phone{cfg: cfg, lock: lock, settings: loadSettings(cfg.Dir, cfg.Log)}
	if p.openSite(); errors.Is(p.failure, durable.ErrLocked) {
		return nil, errors.Join(p.failure, lock.Close())
	}
	return p, nil
}

// openSite opens the site that the settings name. If that fails the screens say why, and a later call tries again.
func (p *Phone) openSite() {
	if p.site, p.failure = openSite(p.cfg, p.settings.store()); p.failure != nil {
		p.cfg.Log.Error("cannot open the records", "error", p.failure)
	}
}

// siteNamed gives the open site, if it is the one that a screen is showing.
func (p *Phone) siteNamed(name string) (*site, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if name != p.settings.store() {
		return nil, errors.New("this phone has moved to another site")
	}
	if p.site == nil && !errors.Is(p.failure, os.ErrClosed) {
		p.openSite()
	}
	return p.site, p.failure
}

// changeSettings stores some settings, and moves to another site if they name one.
func (p *Phone) changeSettings(changes []byte) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	before := p.settings.store()
	if err := p.settings.change(changes); err != nil {
		return err
	}
	if err := p.settings.save(); err != nil {
		p.cfg.Log.Error("cannot store the settings yet", "error", err)
	}
	if p.settings.store() == before {
		return nil
	}
	err := p.closeSite()
	p.openSite()
	return err
}

func (p *Phone) closeSite() (err error) {
	if p.site != nil {
		err = p.site.close()
	}
	p.site = nil
	return err
}

// erase deletes a site from which the phone has retired, and leaves a blank one in its place.
func (p *Phone) erase(s *site) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.site != s || s.replacesRetired.Load() {
		return nil // a screen and the engine both noticed
	}
	if !s.retired.Load() {
		return errors.New("only a phone that has retired erases itself")
	}
	err := errors.Join(p.closeSite(), eraseSite(s.dir, p.settings, p.settings.store()))
	if p.openSite(); p.site != nil && err == nil {
		p.site.replacesRetired.Store(true)
		p.cfg.Log.Info("this phone has retired, and has erased its records")
	}
	return err
}

// Run keeps the engine at work until ctx ends.
func (p *Phone) Run(ctx context.Context) {
	for rest := tendEvery; wake.After(ctx, rest); {
		rest = tendEvery
		p.mu.Lock()
		s := p.site
		_ = p.settings.save() // the first failure has been logged
		p.mu.Unlock()
		if s == nil || s.app.Host() == nil {
			p.cfg.Shell.passOn(func(quiet.Device, bool) {})
			p.cfg.Shell.follow(quiet.Decision{Sleep: time.Hour}) // there is nothing to copy
			continue
		}
		if s.tend(ctx) {
			rest = time.Millisecond
		}
		if !s.retired.Load() {
			continue
		}
		if err := p.erase(s); err != nil {
			p.cfg.Log.Error("this phone has retired, and cannot erase its records", "error", err)
		}
	}
}

// Close stops the engine, and makes its last writes durable.
func (p *Phone) Close() error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.failure = os.ErrClosed
	return errors.Join(p.closeSite(), p.lock.Close())
}
