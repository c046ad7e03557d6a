// Package app is the phone app without its screens: it runs the phone engine, keeps the ward's charts folded, and
// answers each screen's questions. It has no browser code, and is tested natively.
package app

import (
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
	"lifeboat/internal/core/server/known/order"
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
)

var errNotJoined = phrase.Error("refusal.notJoined")

// Config is what the app needs from where it runs.
type Config struct {
	Store  store.Store  // the engine's
	Cache  store.Store  // for the charts; it must keep all of one sync or none of it, and is nil if it could not be opened
	Erased func() bool  // if set, reports that Store is gone for good
	Shred  func() error // if set, destroys the keys of all that has been deleted from both stores
	Dial   transport.Dialer
	Budget int64  // bytes in both stores; by default, what Allowance gives, or else the engine's
	Origin string // where the app was loaded from, which is tried as a server's address
	Zone   string // the name of the phone's own time zone
	// Allowance, if set, works out a budget from the device's storage as it is now. It may wait.
	Allowance func() int64
	// Reserve is as in phonehost.Config. With it, the budget falls when the storage refuses a write.
	Reserve func(bytes int64) error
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
	cfg          Config
	hooks        Hooks                 // none, but in a Guest
	resubscribed resubscription        // likewise
	recount      recount               // likewise
	putOff       map[event.Entity]bool // likewise

	working       sync.Mutex // held for the whole of a Work, so that no sync takes half of a save
	mu            sync.Mutex
	host          *phonehost.Host   // nil until the phone has an identity
	stopServing   func()            // from Config.StartHost
	chartCache    *chartcache.Cache // see files
	cache         store.Store       // see usableCache
	allowance     allowance
	ownWrites     ownWrites
	void          event.Spans // the positions that servers' revocations keep out of the history
	board         *board
	others        otherWards
	glances       glances
	takesRequests bool                     // it has shown a worklist since it started
	answers       map[event.Entity]*answer // the server's word on the charts that were asked for
	open          opened
	version       int // changes whenever a screen may have to
	pace          pace
	listed        listed
	behind        behind
	wardNews      wardNews
	sought        sought
	saving        saving
	pictures      heldPictures
	stampedQuery  stampedQuery
	colleagues    colleagues
	subscription  subscription
	typed         []string       // a server's address, from the user
	lastZone      *time.Location // see zone
	named         named
	lackedSaved   bool                    // see noticeLackOfSaved
	lastPosts     map[event.PhoneID]int64 // when each phone wrote the newest of its posts that have come

	chartsErased bool                   // since a server said that the phone is revoked, or may not read
	encrypted    map[runstore.Item]bool // the runs that it was given while it was a holder
}

// Open starts the app on whatever its stores hold.
func Open(cfg Config) (*App, error) {
	a := newApp(cfg)
	a.mu.Lock()
	defer a.mu.Unlock()
	if err := a.start(); err != nil && !errors.Is(err, phone.ErrNotEnrolled) {
		return nil, err
	}
	return a, nil
}

func newApp(cfg Config) *App {
	cache := usableCache(cfg.Cache)
	a := &App{cfg: cfg, cache: cache, board: loadBoard(cache), answers: map[event.Entity]*answer{}, encrypted: map[runstore.Item]bool{}}
	a.allowance = cfg.allowance()
	a.lastPosts = map[event.PhoneID]int64{}
	return a
}

func (a *App) start() error {
	p, err := phonehost.OpenEngine(a.cfg.Store, phone.Config{
		FormsEndWithBoot: true, Zone: knownZone(a.cfg.Zone), Budget: a.roomForEngine(), LeastBudget: a.leastForEngine(),
		SyncPeriod: a.cfg.SyncPeriod, CopiedWhileRunning: a.cfg.CopiedWhileRunning,
	})
	if err != nil {
		return err
	}
	a.adopt(p)
	a.host, a.stopServing = a.startHost(p, phonehost.Config{
		Store: a.cfg.Store, Dial: a.cfg.Dial, Addresses: []string{a.cfg.Origin}, Discover: a.discover, Report: a.report,
		Clock: a.cfg.Clock, DialPeer: a.cfg.DialHub, PeerURLs: direct.URLs, Topics: topics.Of, Reserve: a.cfg.Reserve,
	})
	return nil
}

// adopt takes what the app needs to know of an engine before its first turn. The caller has the engine to itself.
func (a *App) adopt(p *phone.Phone) {
	a.pace.asOf = p.Status().AsOf
	a.subscription = subscription{}
	a.ownWrites = ownWrites{self: roster.IDOf(p.Key()), described: map[event.ID]Notice{}, unfollowed: map[event.ID]bool{}}
	a.void = p.Roster().Void()
	a.typed = p.GivenAddresses()
}

// files opens the chart cache when it is first wanted, which is after the board has been drawn.
func (a *App) files() *chartcache.Cache {
	if a.chartCache == nil {
		a.chartCache = chartcache.Open(a.cache, int(a.roomForCharts()), a.touch)
		a.chartCache.Exclude(a.void)
		a.chartCache.Resume(a.ownWrites.self, now())
		a.fileOutbox()
		a.recallSilences()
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
		if !a.pictures.takeAnswer(chart) {
			a.takeChart(chart)
		}
	}
	if out.Peers.Posts && a.host != nil {
		a.filePosts()
	}
	a.version++
}

// touch notes that an entry was filed in a chart or, if there is none, that the chart changed in some other way.
func (a *App) touch(entity event.Entity, e *event.Entry) {
	a.behind.counted = false
	a.noteForRecount(entity)
	if e != nil {
		a.behind.losses.noteEntry(e)
	}
	if e != nil && a.hooks.Filed != nil {
		a.hooks.Filed(entity, e)
	}
	a.others.touch(entity)
	a.touchLookalikes(entity, e)
	a.board.touchBagsOf(entity)
	if a.open.touch(entity, a.unlessOwn(e)) || entity.Type == pictureType {
		a.version++
	}
	came := a.arrivalOf(entity, e)
	if came == unusual {
		a.behind.noteFetched(entity)
	}
	switch {
	case a.putsOff(entity, e):
	case a.board.follows(entity, a.chartCache):
		a.board.touch(entity, e, came)
	case record.TypeOf(entity) != record.PatientType:
	case e == nil || clinic.Amends(&e.Event) || record.KindOf(e.Kind) == record.KindRegister || record.KindOf(e.Kind) == record.KindMerge:
		a.board.stale[entity] = true // for the names on its card, and the units that it was given
	}
}

// arrivalOf calls a stamped entry routine only if it has come in the ordinary way, to a phone that is keeping up, or
// was here as a post.
func (a *App) arrivalOf(entity event.Entity, e *event.Entry) arrival {
	list, _ := a.chartCache.List()
	switch {
	case e == nil || e.Position.Seq == 0 && e.ID.Phone == a.ownWrites.self:
		return unusual
	case e.Position.Seq == 0:
		return asPost
	case a.chartCache.HadPost(entity, e):
		return stampOfPost
	case e.Position.Term != a.pace.term || !a.listed.fresh() || list.Header.Held.Has(e.Position):
		return unusual
	}
	return synced
}

// site gives the fold the chart cache's charts and the roster's names. Its reads never fail: a chart that the disk cannot
// give is behind, which the screen that shows it must say.
func (a *App) site() clinic.Site {
	return a.siteReading(func(entity event.Entity) ([]event.Entry, error) { return a.files().ToFold(entity), nil })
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
	unheard := sync.OnceValue(func() (terms map[event.Term][]event.Unheard) {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { terms = p.Roster().Unheard() })
		return terms
	})
	holdings := sync.OnceValue(func() (all roster.Holdings) {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { all = p.Roster().Holdings() })
		return all
	})
	bootOrder := a.bootOrder()
	return clinic.Site{
		Read: func(entity event.Entity) ([]event.Entry, error) {
			history, err := read(entity)
			return asWritten(history, bootOrder), err
		},
		Kin:         func(entity event.Entity) []event.Entity { return a.files().Kin(entity) },
		MayLack:     a.mayLackUnlisted,
		InBrief:     a.keepsInBrief,
		Staffed:     stays.Among(a.wards()),
		Author:      func(id event.ID) string { return member(id).Name },
		Ward:        func(id event.ID) string { return member(id).FirstWard },
		Copied:      func(phone event.PhoneID) bool { return member(event.ID{Phone: phone}).Copied },
		Unheard:     func(term event.Term) []event.Unheard { return unheard()[term] },
		Holdings:    func(term event.Term) roster.Holding { return holdings()(term) },
		WrittenOff:  a.writtenOff(),
		BlindSpells: a.blindSpells(),
		Unended:     a.unendedImports(),
		Cleared:     func(entity event.Entity) event.Spans { return a.files().Cleared(entity) },
		Sought:      func(entity event.Entity) event.Spans { return a.files().Sought(entity) },
		BootOrder:   bootOrder,
		Relink:      order.Relink,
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

func (a *App) blindSpells() (spells []roster.BlindSpell) {
	a.host.Do(func(p *phone.Phone, _ clock.Now) { spells = p.Roster().BlindSpells() })
	return spells
}

// bootOrder goes by the outbox, since boots are numbered at random and the clock may have been put back between two.
// A boot whose writes have all left it came before the rest.
func (a *App) bootOrder() func(boot uint64) int {
	ranks := sync.OnceValue(func() (ranks map[uint64]int) {
		a.host.Do(func(p *phone.Phone, _ clock.Now) { ranks = p.BootOrder() })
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
