package phonehost

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/link/sendqueue"
	"lifeboat/internal/host/transport"
)

const (
	redialAfter  = 300 * time.Millisecond
	redialJitter = 200 * time.Millisecond
	// quickRounds is how many gaps are shortened, to a quarter and then a half, after a good link has broken. A server
	// that restarts can read nothing of its disk until a phone has given it the key.
	quickRounds = 2
	longestRest = 5 * time.Second
	// standbyAfter is how long a phone looks for its servers before it tries the standbys too. They are nearly always off.
	// So an ordinary wake or restart costs no attempt there, and a browser, which slows down after many failures, has fewer.
	standbyAfter = 2 * time.Second
	// A handshake may hang, and a browser makes only one to an address at a time. So a dial that takes hungAfter, beyond
	// twice the last good one, is begun again. That is done once for each address, and only early in a search: a server
	// that comes back later meets every phone at once, and their handshakes are slow because they fill the channel.
	hungAfter   = 2 * time.Second
	earlySearch = 5 * time.Second
)

// A finder looks for a server at every address at once, so that one that hangs delays no other.
type finder struct {
	host       *Host
	discovered []string
	favourite  string // the last server that the engine accepted
	rests      map[string]rest
	lost       time.Time // since when the phone has been looking for a server that accepts it; zero if it has yet to begin

	quick int           // how many of the quick rounds are left
	usual time.Duration // how long the last good dial took
}

// A rest keeps the phone away from an address for a while, so that a server that answers quickly but is of no
// use (another site's, or one with an old term) cannot crowd out the right one.
type rest struct {
	length time.Duration
	until  time.Time
}

// An attempt is the result of one dial.
type attempt struct {
	url  string
	link transport.Link
	err  error
	took time.Duration
	hung bool // it was given up early
}

func newFinder(h *Host) *finder { return &finder{host: h, rests: map[string]rest{}} }

// ended notes how a session went. A phone that has lost a good link, as on moving between access points, dials again at once.
func (f *finder) ended(url string, trusted bool, lasted time.Duration) {
	length := redialAfter
	if trusted {
		f.favourite = url
		if !f.host.Asleep() {
			f.quick = quickRounds
		}
		length = max(0, length-lasted)
		f.lost = time.Time{}
	} else {
		f.favourite = ""
		length = min(2*max(f.rests[url].length, length), longestRest)
	}
	if !f.host.Asleep() && !errors.Is(f.host.Trouble(), phone.ErrRestarted) {
		f.rests[url] = rest{length: length, until: time.Now().Add(length)}
	}
}

// find dials until a link opens. It returns nil if the phone falls asleep or is stopped first.
func (f *finder) find(ctx context.Context) *session {
	f.host.mu.Lock()
	ctx, cancel := context.WithCancel(transport.Among(ctx, f.host.phone.Status().Phones))
	f.host.mu.Unlock()
	defer cancel()
	if f.lost.IsZero() {
		f.lost = time.Now()
	}
	search, lost := ctx, f.lost
	ctx = transport.OnAnswer(ctx, func() { f.host.awaitTurn(search, time.Since(lost)) })
	attempts := make(chan attempt)
	discoveries := make(chan []string)
	if f.host.cfg.Discover != nil {
		go f.discover(ctx, discoveries)
	}
	dialling := map[string]bool{}
	hung := map[string]bool{}
	round := time.NewTimer(0)
	defer round.Stop()
	for first := true; ; {
		select {
		case <-ctx.Done():
			return nil
		case f.discovered = <-discoveries:
		case a := <-attempts:
			if a.err == nil {
				f.usual = a.took
				return &session{url: a.url, link: a.link, out: sendqueue.New(a.link), others: f.others(a.url)}
			}
			delete(dialling, a.url)
			hung[a.url] = hung[a.url] || a.hung
			f.host.dialFailed(a.err)
		case <-round.C:
			if f.host.Asleep() {
				f.lost = time.Time{}
				return nil
			}
			for _, url := range f.due(first, time.Since(f.lost) >= standbyAfter) {
				if !dialling[url] {
					dialling[url] = true
					go f.dial(ctx, url, f.patience(ctx, hung[url]), attempts)
				}
			}
			first = false
			round.Reset(transport.Pace(ctx, (redialAfter+rand.N(redialJitter))>>f.quick))
			f.quick = max(0, f.quick-1)
		}
	}
}

// due lists the addresses to dial in this round. The favourite has the first round to itself, so that a phone
// that wakes usually pays for one handshake.
func (f *finder) due(first, standbys bool) []string {
	now := time.Now()
	resting := func(url string) bool { return now.Before(f.rests[url].until) }
	if first && f.favourite != "" && !resting(f.favourite) {
		return []string{f.favourite}
	}
	h := f.host
	h.mu.Lock()
	urls := slices.Concat(h.cfg.Addresses, h.phone.Addresses(), f.discovered, h.callers)
	if standbys {
		urls = append(urls, h.phone.Roster().StandbyAddresses()...)
	}
	h.mu.Unlock()
	return slices.DeleteFunc(urls, func(url string) bool { return resting(url) || h.cfg.Skip != nil && h.cfg.Skip(url) })
}

// others is where a server has been found or may be, but for one address. The found ones are first.
func (f *finder) others(but string) []string {
	skip := f.host.cfg.Skip
	return slices.DeleteFunc(slices.Concat(f.discovered, f.host.cfg.Addresses), func(url string) bool { return url == but || skip != nil && skip(url) })
}

// patience is how long a dial that begins now may take, or zero if that is left to the dialer.
func (f *finder) patience(ctx context.Context, hungBefore bool) time.Duration {
	if hungBefore || time.Since(f.lost) > earlySearch {
		return 0
	}
	return transport.Pace(ctx, hungAfter) + 2*f.usual
}

func (f *finder) dial(ctx context.Context, url string, patience time.Duration, attempts chan<- attempt) {
	limited := ctx
	if patience > 0 {
		var cancel context.CancelFunc
		limited, cancel = context.WithTimeout(ctx, patience)
		defer cancel()
	}
	began := time.Now()
	link, err := f.host.cfg.Dial(limited, url)
	took := time.Since(began)
	select {
	case attempts <- attempt{url: url, link: link, err: err, took: took, hung: patience > 0 && took >= patience}:
	case <-ctx.Done():
		if err == nil {
			link.Close()
		}
	}
}

// discover searches less and less often, and begins afresh when the phone's hub finds a server.
func (f *finder) discover(ctx context.Context, discoveries chan<- []string) {
	h := f.host
	for began, gap := time.Now(), redialAfter; ; {
		select {
		case <-ctx.Done():
			return
		case <-h.seek:
			began = time.Now()
		case <-time.After(gap + rand.N(gap/4)):
		}
		if urls := h.cfg.Discover(ctx); len(urls) > 0 {
			select {
			case discoveries <- urls:
			case <-ctx.Done():
			}
		}
		h.mu.Lock()
		gap = h.phone.Mesh().ServerSearchGap(time.Since(began))
		h.mu.Unlock()
	}
}

// dialFailed notes why there is no link.
func (h *Host) dialFailed(err error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.trouble == nil {
		h.cfg.Log.Warn("no server yet; still trying", "reason", err)
	}
	h.noteUnlessRefused(err)
}

// hungUp notes why the engine ended a session. Another site's server is a refusal only where this site's should be.
// At an address that the host merely tries, such as the one that the app came from, it is as if nobody had answered.
func (h *Host) hungUp(s *session, why error) {
	if errors.Is(why, phone.ErrOtherSite) && s != nil && slices.Contains(h.cfg.Addresses, s.url) && !slices.Contains(h.phone.Addresses(), s.url) {
		h.noteUnlessRefused(fmt.Errorf("the server at %s belongs to another site, or was not made with this site's kit", s.url))
		return
	}
	h.trouble = why
}

// noteUnlessRefused keeps a refusal, which says more than any other trouble.
func (h *Host) noteUnlessRefused(trouble error) {
	if !errors.Is(h.trouble, phone.ErrRefused) {
		h.trouble = trouble
	}
}
