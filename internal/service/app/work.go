package app

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/model/phrase"
)

const (
	syncEvery = 4 * time.Second // while the app is on the screen
	// stint is how long Work goes on starting new things. A browser runs one thing at a time, so a tap waits for it.
	stint = 20 * time.Millisecond
	// smallItem is the most entries in an item that is quick enough to read at any time.
	smallItem = 256
	// An item of more than longItem entries would keep a tap waiting for over half a second.
	longItem = 4096
)

// pace is when the recurring jobs were last done, and what is left to do.
type pace struct {
	synced time.Time
	unread int           // entries
	filed  bool          // the engine's runs have been looked at since this start
	lacks  phrase.Phrase // as the screens were last told
	copied int           // writes of the outbox, likewise
	shared int           // and those that are on too few other phones
	// elsewhere is the pictures of the outbox that a mirror keeps, likewise.
	elsewhere int
	// subscribed is the app's version when the engine was last told which topics the screens rest on.
	subscribed int

	term  event.Term
	asOf  int64
	heard time.Time // when a sync last ended, in this term
	// rebuildSeen is when the engine began to say that the server is rebuilding, or zero if it does not.
	rebuildSeen time.Time
}

// current reports whether syncs are coming.
func (p *pace) current() bool { return time.Since(p.heard) < 3*syncEvery }

// An Occasion is what the user is doing.
type Occasion struct {
	Visible bool          `json:"visible"`
	Focus   *event.Entity `json:"focus"` // a form is open on this chart
	// Attended says that somebody has touched the screen in the last few seconds.
	Attended bool `json:"attended"`
	// BatteryLow is set if the battery is low and not charging. It is absent unless a browser has said.
	BatteryLow *bool `json:"battery_low"`
}

// Work does a moment's worth of syncing, filing and folding. The screens call it over and over, and rest between
// calls unless it says that it is busy. While a form is open it does only what bears on that form.
func (a *App) Work(on Occasion) (Status, error) {
	if a.cfg.Erased != nil && a.cfg.Erased() {
		return Status{Erased: true}, nil
	}
	a.working.Lock()
	defer a.working.Unlock()
	a.followStorage()
	a.mu.Lock()
	status, save, err := a.work(on)
	save = a.chartCache != nil && a.chartCache.TakeUnsynced() || save
	cache := a.cache
	a.mu.Unlock()
	if save {
		_ = cache.Sync() // on failure it all stays pending, and the next sync tries again
	}
	return status, err
}

func (a *App) work(on Occasion) (status Status, save bool, err error) {
	if a.host == nil {
		return status, false, errNotJoined
	}
	until := time.Now().Add(stint)
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		p.SetShown(on.Visible)
		if on.BatteryLow != nil {
			p.SetBatteryLow(*on.BatteryLow)
		}
	})
	engine := a.host.Status()
	if engine.Self.Revoked {
		erased := a.eraseCharts()
		if a.cfg.Shred != nil {
			_ = a.cfg.Shred() // it is tried again at the next call
		}
		return a.status(), erased, nil
	}
	if !engine.Self.Role.Reads() {
		erased := a.eraseCharts()
		return a.status(), erased, nil
	}
	a.chartsErased = false
	a.notice(engine)
	a.noticeWard(engine.Self.Ward)
	a.noticeBasis()
	a.noticeLackOfSaved(engine)
	a.files().Retry()
	if a.ownWrites.followed != a.version {
		a.followOutbox()
	}
	a.keepInTouch(on, engine)
	a.keepSubscribed(engine)
	a.file(until, isSmall)
	a.followNews(engine)
	if on.Focus != nil {
		a.fetch(a.open.entities)
		unread := a.fileFor(until, a.open.entities)
		status = a.status()
		status.Busy = unread
		status.News = a.news(*on.Focus)
		return status, false, nil
	}
	// The next turn comes at once if a fold or a save is in the way.
	unread := len(a.board.stale) > 0 || a.saving.step != nil || a.file(until, a.pagesToRead(on, engine))
	a.fold(until)
	a.foldOtherWards(until)
	a.keepSubscribed(engine)
	a.catchUp(engine)
	a.settlePosts(engine)
	if len(a.board.stale) == 0 {
		save = a.save(engine, on.Visible, until)
	}
	if lacks := a.boardLacks(engine); lacks != a.pace.lacks {
		a.pace.lacks = lacks
		a.version++
	}
	status = a.status()
	status.Busy = unread || len(a.board.stale) > 0 || a.saving.step != nil || a.others.busy()
	return status, save, nil
}

// pagesToRead picks the large items to read now. A page takes a cheap phone seconds, in which it answers no tap. So they
// all wait while the server is putting the board right, which is quicker. Those that its list has accounted for give
// only other wards' charts and old names, and also wait until nobody is at the screen.
func (a *App) pagesToRead(on Occasion, engine phone.Status) func(runstore.Item) bool {
	list, _ := a.files().List()
	listed := serving(engine) && !a.listed.adopted.IsZero()
	waiting := a.behind.fetching() || serving(engine) && !listed && since(a.listed.asked) < listHolds
	return func(it runstore.Item) bool {
		return !waiting && (!on.Attended || !listed || it.Span.Len() <= longItem || !list.Header.Held.Covers(it.Span))
	}
}

// noticeWard follows the charts of another ward once the phone has been given to it.
func (a *App) noticeWard(ward string) {
	if ward == a.board.Ward {
		return
	}
	a.board.Ward = ward
	list, asOf := a.files().List()
	a.files().Adopt(list, asOf, ward, now())
	a.behind.listChanged()
}

// noticeBasis makes the board afresh when anything but the charts that it was folded from has changed, or it was lost.
func (a *App) noticeBasis() {
	var authors int
	var unheard string
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		a.void = p.Roster().Void()
		authors = p.Roster().AuthorFacts()
		unheard = fmt.Sprint(p.Roster().Unheard())
	})
	a.files().Exclude(a.void)
	scores := a.setting(roster.SettingScores)
	a.board.scores = scores
	basis := event.Digest(pack.Encode([]any{
		a.board.Ward, a.wards(), a.void, a.writtenOff(), a.zone().String(), a.setting(roster.SettingDrugClasses), a.setting(roster.SettingDrugs), authors, unheard,
		scores, boardEdition, a.blindSpells(),
	}))
	if basis == a.board.Basis {
		return
	}
	a.board.Basis = basis
	for entity := range a.board.Lines {
		a.board.stale[entity] = true
	}
	a.files().Reconsider()
	a.behind.folding, a.behind.sweeping = true, true
	a.saving.unsaved = true
}

// keepInTouch asks for what is new, and for the list of charts in use. The two requests share a turn on the air.
func (a *App) keepInTouch(on Occasion, engine phone.Status) {
	a.takeList()
	period := phone.DefaultSyncPeriod
	if on.Visible {
		period = syncEvery
	}
	if on.Visible && serving(engine) {
		a.askAfterDoubts()
	}
	if time.Since(a.pace.synced) < period {
		return
	}
	a.pace.synced = time.Now()
	switch {
	case !serving(engine):
	case a.listed.early != nil && a.listed.fresh():
		a.askForList(max(period, earlyListEvery) - period/4)
	default:
		a.askForList(period * 3 / 4)
	}
	if on.Visible {
		a.host.SyncNow()
		a.version++ // what a screen says of time is due for a look too
	}
}

func isSmall(it runstore.Item) bool { return it.Span.Len() <= smallItem }

// fileIfJustStarted gives a chart that is opened before the first Work what the last save left out.
func (a *App) fileIfJustStarted() {
	if !a.pace.filed && !a.host.Status().Self.Revoked {
		a.file(time.Now().Add(10*stint), isSmall)
	}
}

// fileFor is file for the items that could have something of some charts. The list speaks for those that it covers.
func (a *App) fileFor(until time.Time, charts []event.Entity) (unread bool) {
	list, _ := a.files().List()
	behind := !serving(a.host.Status()) && slices.ContainsFunc(charts, a.files().Behind)
	return a.file(until, func(it runstore.Item) bool { return behind || !list.Header.Held.Covers(it.Span) })
}

// file reads items that are new to the chart cache, oldest first, so that a patient's ward is known before their doses.
// It reports whether it had no time for some that were wanted.
func (a *App) file(until time.Time, wanted func(runstore.Item) bool) (unread bool) {
	self, files := a.host.Status().Self, a.files() // opening those takes the engine
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		ours := func(e *event.Entry, entity int) bool {
			author, _ := p.Roster().Member(e.ID.Phone)
			return keeps(e, entity, author, self)
		}
		a.pace.unread, a.pace.filed = 0, true
		for _, it := range files.Unread(a.readableItems(p)) {
			if !wanted(it) || time.Now().After(until) {
				a.pace.unread += it.Span.Len()
				unread = unread || wanted(it)
			} else {
				a.fileItem(p, it, ours)
			}
		}
	})
	if a.pace.unread == 0 && files.RefileFetched(now()) {
		a.saving.unsaved = true
	}
	return unread
}

func (a *App) fileItem(p *phone.Phone, it runstore.Item, ours func(*event.Entry, int) bool) {
	entries, err := a.readItem(p, it)
	if errors.Is(err, phone.ErrEncrypted) {
		a.encrypted[it] = true
		return
	}
	if err != nil && !slices.Contains(p.RunStore().Items(), it) {
		return // the engine has dropped it as damaged, and will fetch it again
	}
	a.files().FileItem(it, entries, now(), ours)
	a.saving.filed += len(entries)
	a.saving.unsaved = true
	a.behind.counted = false
}

// fold brings stale lines of the board up to date, at least one.
func (a *App) fold(until time.Time) {
	site := a.strictSite()
	ward := a.host.Status().Self.Ward
	a.board.ripen()
	a.board.recheck()
	for _, entity := range unitsFirst(a.board.stale) {
		if !a.board.stale[entity] { // it was folded with another
			continue
		}
		a.board.refold(site, entity, ward, a.files())
		if a.board.follows(entity, a.files()) {
			a.noticeOvertaken(a.board.chainsOf(entity))
		}
		a.dropIfFinished(entity)
		a.noteForRecount(entity)
		a.saving.unsaved = true
		a.behind.counted = false
		a.version++
		if time.Now().After(until) {
			break
		}
	}
	if len(a.board.stale) == 0 {
		a.board.caughtUp = time.Now()
	}
}

// dropIfFinished takes a line off the board on the list's word, though the record that ended its use may not be here.
// A line with alerts stays for the inbox.
func (a *App) dropIfFinished(entity event.Entity) {
	l, shown := a.board.Lines[entity]
	inUse := func(chain event.Entity) bool { return !a.files().Finished(chain) }
	if shown && len(l.Alerts) == 0 && !inUse(entity) && !slices.ContainsFunc(l.chains(), inUse) {
		a.board.set(entity, line{})
	}
}
