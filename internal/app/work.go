package app

import (
	"slices"
	"time"

	"lifeboat/internal/clock"
	"lifeboat/internal/event"
	"lifeboat/internal/phone"
	"lifeboat/internal/stock"
)

const (
	syncEvery = 4 * time.Second // while the app is on the screen
	saveEvery = 15 * time.Second
	// stint is how long Work goes on starting new things. A browser runs one thing at a time, so a tap waits for it.
	stint = 20 * time.Millisecond
	// smallItem is the most entries in an item that is quick enough to read while a form is open.
	smallItem = 256
	// round is how many entries are filed before the board is brought up to date and saved, though more remain.
	round = 50_000
)

// pace is when the recurring jobs were last done, and what is left to do.
type pace struct {
	synced, saved time.Time
	filed         int  // entries, in this round
	unsaved       bool // the cabinet or the board has changed
	unread        int  // entries

	term  event.Term
	asOf  int64
	heard time.Time // when a sync last ended, in this term
}

// current reports whether syncs are keeping the charts up to date.
func (p *pace) current() bool { return time.Since(p.heard) < 3*syncEvery }

// An Occasion is what the user is doing.
type Occasion struct {
	Visible bool          `json:"visible"`
	Focus   *event.Entity `json:"focus"` // a form is open on this chart
}

// Work does a moment's worth of syncing, filing and folding. The screens call it over and over, and rest between
// calls unless it says that it is busy. While a form is open it starts nothing that could keep the write waiting.
func (a *App) Work(on Occasion) (Status, error) {
	if a.cfg.Erased != nil && a.cfg.Erased() {
		return Status{Erased: true}, nil
	}
	if on.Focus != nil {
		a.formSeen.Store(now())
	}
	status, save, err := a.work(on)
	if save {
		_ = a.cfg.Cache.Sync() // on failure the charts stay in memory, and the next save tries again
	}
	return status, err
}

// hurried tells the engine to put off cutting pages, which takes seconds on a slow phone. One form often follows another.
func (a *App) hurried() bool {
	return time.Since(time.UnixMilli(a.formSeen.Load())).Abs() < 10*time.Second
}

func (a *App) work(on Occasion) (status Status, save bool, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.host == nil {
		return status, false, errNotJoined
	}
	if on.Visible && time.Since(a.pace.synced) >= syncEvery {
		a.pace.synced = time.Now()
		a.host.SyncNow()
		a.settleOwed()
		a.version++ // what a screen says of time is due for a look too
	}
	until := time.Now().Add(stint)
	if on.Focus != nil {
		a.file(until, smallItem)
		status = a.status()
		status.News = a.news(*on.Focus)
		return status, false, nil
	}
	if a.pace.filed < round {
		a.file(until, event.MaxPageSize)
	}
	if a.pace.unread == 0 || a.pace.filed >= round {
		a.fold(until)
		save = len(a.board.stale) == 0 && a.endRound()
	}
	status = a.status()
	status.Busy = a.pace.unread > 0 || len(a.board.stale) > 0
	return status, save, nil
}

// file reads items that are new to the cabinet, oldest first, so that a patient's ward is known before their doses.
func (a *App) file(until time.Time, largest int) {
	self := a.host.Status().Self
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		ours := func(e *event.Entry, entity int) bool {
			author, _ := p.Roster().Member(e.ID.Phone)
			return keeps(e, entity, author, self)
		}
		a.pace.unread = 0
		for _, it := range a.files().Unread(p.Stock().Items()) {
			if it.Span.Len() > largest || time.Now().After(until) {
				a.pace.unread += it.Span.Len()
			} else {
				a.fileItem(p, it, ours)
			}
		}
	})
}

func (a *App) fileItem(p *phone.Phone, it stock.Item, ours func(*event.Entry, int) bool) {
	entries, err := p.Read(it)
	if err != nil && !slices.Contains(p.Stock().Items(), it) {
		return // the engine has dropped it as damaged, and will fetch it again
	}
	a.files().FileItem(it, entries, now(), ours)
	a.pace.filed, a.pace.unsaved = a.pace.filed+len(entries), true
	a.version++
}

// fold brings stale lines of the board up to date, at least one.
func (a *App) fold(until time.Time) {
	site, ward := a.site(), a.host.Status().Self.Ward
	a.board.noteWards(a.wards())
	a.board.recheck()
	for entity := range a.board.stale {
		a.board.refold(site, entity, ward, a.files())
		a.pace.unsaved = true
		if a.version++; time.Now().After(until) {
			return
		}
	}
}

// endRound puts the cabinet and the board in their store when it is time to, and reports whether it did.
func (a *App) endRound() bool {
	due := a.pace.unsaved && (a.pace.filed >= round || time.Since(a.pace.saved) >= saveEvery)
	if !due {
		return false
	}
	a.host.Do(func(p *phone.Phone, _ clock.Now) { a.files().Forget(p.Stock().Holdings().Sliced) })
	a.files().Tidy(now(), a.board.needs())
	a.files().Save()
	a.board.save(a.cfg.Cache)
	a.pace.filed, a.pace.unsaved, a.pace.saved = 0, false, time.Now()
	return true
}

// settleOwed completes the charts of patients who came to the ward with a past: from the server, a few at a time,
// or failing that from whatever this phone holds.
func (a *App) settleOwed() {
	const atATime = 4
	engine, asked := a.host.Status(), 0
	var read []event.Entity
	for _, l := range a.board.Lines {
		read = append(read, l.chains()...)
	}
	for _, entity := range read {
		switch {
		case !a.files().Card(entity).Owed:
		case !serving(engine):
			a.files().Reread(entity)
		case !a.rebuilding(engine) && asked < atATime:
			a.ask(entity, engine)
			asked++
		}
	}
}
