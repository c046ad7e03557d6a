// Package app is the phone app without its screens: it runs the phone engine, keeps the ward's charts folded, and
// answers each screen's questions. It has no browser code, and is tested natively.
package app

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"sync"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/topics"
	"lifeboat/internal/clinic/wardscope"
	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/rtc/direct"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/app/chartcache"
	"lifeboat/internal/storage/store"
)

const (
	joinTimeout = 20 * time.Second
	cacheShare  = 6 // the filed charts and the board take one part in this many of the budget
)

var errNotJoined = phrase.Error("refusal.notJoined")

// Config is what the app needs from where it runs.
type Config struct {
	Store  store.Store  // the engine's
	Cache  store.Store  // for the charts; it must keep all of one sync or none of it, and is nil if it could not be opened
	Erased func() bool  // if set, reports that Store is gone for good
	Shred  func() error // if set, destroys the keys of all that has been deleted from both stores
	Dial   transport.Dialer
	Budget int64  // bytes in both stores; by default, the engine's
	Origin string // where the app was loaded from, which is tried as a server's address
	Zone   string // the name of the phone's own time zone
	// DialHub, if set, opens links to native phones, so that writes are copied and seen while there is no server.
	DialHub transport.Dialer
	// Clock times the phone's records. The default is the system's.
	Clock clock.Source
	// SyncPeriod and CopiedWhileRunning are as in phone.Config.
	SyncPeriod         time.Duration
	CopiedWhileRunning bool
	// StartHost, if set, takes the place of phonehost.Start. It also returns what to call before the host is closed.
	StartHost func(*phone.Phone, phonehost.Config) (host *phonehost.Host, stop func())
}

// An App is one phone's app. Its methods are safe for concurrent use, and none holds the others up while it waits
// for a sync or a server.
type App struct {
	cfg Config

	working      sync.Mutex // held for the whole of a Work, so that no sync takes half of a save
	mu           sync.Mutex
	host         *phonehost.Host   // nil until the phone has an identity
	stopServing  func()            // from Config.StartHost
	chartCache   *chartcache.Cache // see files
	cache        store.Store       // see usableCache
	ownWrites    ownWrites
	void         event.Spans // the positions that servers' revocations keep out of the history
	board        *board
	others       otherWards
	answers      map[event.Entity]*answer // the server's word on the charts that were asked for
	open         opened
	visits       visits
	version      int // changes whenever a screen may have to
	pace         pace
	listed       listed
	behind       behind
	saving       saving
	stampedQuery stampedQuery
	checking     []event.Entity          // the charts that a form was last checked against
	typed        []string                // a server's address, from the user
	lastZone     *time.Location          // see zone
	lackedSaved  bool                    // see noticeLackOfSaved
	lastPosts    map[event.PhoneID]int64 // when each phone wrote the newest of its posts that have come

	chartsErased bool                   // since a server said that the phone is revoked, or may not read
	encrypted    map[runstore.Item]bool // the runs that it was given while it was a holder
}

// Open starts the app on whatever its stores hold.
func Open(cfg Config) (*App, error) {
	cache := usableCache(cfg.Cache)
	a := &App{cfg: cfg, cache: cache, board: loadBoard(cache), answers: map[event.Entity]*answer{}, encrypted: map[runstore.Item]bool{}}
	a.visits = loadVisits(cache)
	a.lastPosts = map[event.PhoneID]int64{}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.start(); err != nil && !errors.Is(err, phone.ErrNotEnrolled) {
		return nil, err
	}
	return a, nil
}

func (a *App) start() error {
	p, err := phonehost.OpenEngine(a.cfg.Store, phone.Config{
		FormsEndWithBoot: true, Zone: knownZone(a.cfg.Zone), Budget: a.budget() - a.budget()/cacheShare,
		SyncPeriod: a.cfg.SyncPeriod, CopiedWhileRunning: a.cfg.CopiedWhileRunning,
	})
	if err != nil {
		return err
	}
	p.SetOpened(a.visits.opened())
	a.pace.asOf = p.Status().AsOf
	a.ownWrites = ownWrites{self: roster.IDOf(p.Key()), described: map[event.ID]Notice{}}
	a.void = p.Roster().Void()
	a.host, a.stopServing = a.startHost(p, phonehost.Config{
		Store: a.cfg.Store, Dial: a.cfg.Dial, Addresses: []string{a.cfg.Origin}, Discover: a.discover, Report: a.report,
		Clock: a.cfg.Clock, DialPeer: a.cfg.DialHub, PeerURLs: direct.URLs, Topics: topics.Of,
	})
	return nil
}

func (a *App) budget() int64 { return cmp.Or(a.cfg.Budget, phone.DefaultBudget) }

// files opens the chart cache when it is first wanted, which is after the board has been drawn.
func (a *App) files() *chartcache.Cache {
	if a.chartCache == nil {
		a.chartCache = chartcache.Open(a.cache, int(a.budget()/cacheShare), a.touch)
		a.chartCache.Exclude(a.void)
		a.chartCache.Resume(a.ownWrites.self, now())
		a.fileOutbox()
	}
	return a.chartCache
}

// keeps is the ward's scope. A phone of no ward serves them all.
func keeps(e *event.Entry, entity int, author, self roster.Member) bool {
	return self.Ward == "" || wardscope.Keep(e, entity, author, self)
}

// Close stops the engine. The stores stay open.
func (a *App) Close() {
	a.mu.Lock()
	host, stopServing := a.host, a.stopServing
	a.host = nil
	a.saving.abandon()
	a.mu.Unlock()
	if host != nil {
		stopServing()
		host.Leave()
		host.Close()
		a.working.Lock()
		defer a.working.Unlock()
		_ = a.cache.Sync() // nothing more can be done for what has just arrived
	}
}

// Join enrols the phone from an invitation's link. After a failure it can be tried again, with any link.
func (a *App) Join(link string) error {
	invitation, err := wire.ParseInvitation(link)
	if err != nil {
		return err
	}
	a.Close()
	a.mu.Lock()
	if err = phone.Create(a.cfg.Store, invitation, rand.Reader); err == nil || errors.Is(err, phone.ErrEnrolled) {
		err = a.start() // an attempt that timed out may have gone through since
	}
	host := a.host
	a.mu.Unlock()
	if err != nil {
		return err
	}
	if host.Status().Site != invitation.Site {
		return phrase.Error("refusal.joinedAnother")
	}
	ctx, cancel := context.WithTimeout(context.Background(), joinTimeout)
	defer cancel()
	if err = host.Enrolled(ctx); errors.Is(err, context.DeadlineExceeded) {
		return phrase.Error("refusal.joinTimeout", "seconds", joinTimeout.Seconds())
	}
	return err
}

// report hears from the engine once its disk has what is reported.
func (a *App) report(out phone.Output) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, notice := range out.Notices {
		if notice.ID == a.ownWrites.last.ID {
			a.ownWrites.last = notice
		}
	}
	for _, chart := range out.Charts {
		a.takeChart(chart)
	}
	if out.Peers.Posts && a.host != nil {
		a.filePosts()
	}
	a.version++
}

// touch notes that an entry was filed in a chart or, if there is none, that the chart changed in some other way.
func (a *App) touch(entity event.Entity, e *event.Entry) {
	a.behind.counted = false
	if e != nil {
		a.behind.losses.noteEntry(e)
	}
	a.others.touch(entity)
	a.touchLookalikes(entity, e)
	a.board.touchBagsOf(entity)
	if a.open.touch(entity, a.unlessOwn(e)) || entity.Type == pictureType {
		a.version++
	}
	switch {
	case a.board.follows(entity, a.chartCache):
		a.board.touch(entity, e, a.routine(e))
	case record.TypeOf(entity) != record.PatientType:
	case e == nil || clinic.Amends(&e.Event) || record.KindOf(e.Kind) == record.KindRegister || record.KindOf(e.Kind) == record.KindMerge:
		a.board.stale[entity] = true // for the names on its card, and the units that it was given
	}
}

// routine reports whether an entry is another phone's, and has come in the ordinary way to a phone that is keeping up.
func (a *App) routine(e *event.Entry) bool {
	list, _ := a.chartCache.List()
	return e != nil && e.Position.Term == a.pace.term && e.Position.Seq != 0 && a.listed.fresh() && !list.Header.Held.Has(e.Position)
}

// site gives the fold the chart cache's charts and the roster's names. Its reads never fail: a chart that the disk cannot
// give is behind, which the screen that shows it must say.
func (a *App) site() clinic.Site {
	return a.siteReading(func(entity event.Entity) ([]event.Entry, error) { return a.files().History(entity), nil })
}

// strictSite is site for folds whose results are kept. It fails on such a chart.
func (a *App) strictSite() clinic.Site { return a.siteReading(a.files().Read) }

func (a *App) siteReading(read func(event.Entity) ([]event.Entry, error)) clinic.Site {
	members := map[event.PhoneID]roster.Member{}
	member := func(id event.ID) roster.Member {
		m, ok := members[id.Phone]
		if !ok {
			a.host.Do(func(p *phone.Phone, _ clock.Now) { m = p.Roster().Author(id.Phone) })
			members[id.Phone] = m
		}
		return m
	}
	unheard := sync.OnceValue(func() (terms map[event.Term][]event.Term) {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { terms = p.Roster().Unheard() })
		return terms
	})
	bootOrder := a.bootOrder()
	return clinic.Site{
		Read: func(entity event.Entity) ([]event.Entry, error) {
			history, err := read(entity)
			return asWritten(history, bootOrder), err
		},
		Kin:         func(entity event.Entity) []event.Entity { return a.files().Kin(entity) },
		MayLack:     a.mayLackUnlisted,
		Staffed:     stays.Among(a.wards()),
		Author:      func(id event.ID) string { return member(id).Name },
		Ward:        func(id event.ID) string { return member(id).FirstWard },
		Copied:      func(phone event.PhoneID) bool { return member(event.ID{Phone: phone}).Copied },
		Unheard:     func(term event.Term) []event.Term { return unheard()[term] },
		WrittenOff:  a.writtenOff(),
		Cleared:     func(entity event.Entity) event.Spans { return a.files().Cleared(entity) },
		Sought:      func(entity event.Entity) event.Spans { return a.files().Sought(entity) },
		BootOrder:   bootOrder,
		Zone:        a.zone(),
		Drugs:       a.setting(roster.SettingDrugs),
		DrugClasses: a.setting(roster.SettingDrugClasses),
		Scores:      a.setting(roster.SettingScores),
	}
}

func (a *App) writtenOff() (lost event.Spans) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { lost = p.Roster().WrittenOff() })
	return lost
}

// bootOrder goes by the outbox, since boots are numbered at random and the clock may have been put back between two.
// A boot whose writes have all left it came before the rest.
func (a *App) bootOrder() func(boot uint64) int {
	ranks := sync.OnceValue(func() map[uint64]int {
		ranks := map[uint64]int{}
		for i, w := range a.unsaved() {
			ranks[w.ID.Boot] = i + 1
		}
		return ranks
	})
	return func(boot uint64) int { return ranks()[boot] }
}

func now() int64 { return time.Now().UnixMilli() }

func patient(key string) event.Entity { return event.Entity{Type: record.PatientType, Key: key} }

func unit(key string) event.Entity { return event.Entity{Type: record.UnitType, Key: key} }

// wards are those that have a phone.
func (a *App) wards() (wards []string) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { wards = roster.Wards(slices.Values(p.Roster().Members())) })
	return wards
}
