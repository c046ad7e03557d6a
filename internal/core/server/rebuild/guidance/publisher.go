package guidance

import (
	"errors"
	"math"
	"slices"
	"time"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/core/server/known/history"
	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/directory"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// After the history could not be read for it, the directory is left alone for this long.
const pressRest = time.Minute

// A Publisher has the volumes and the snapshot that this server has made, and the phones that may lack some.
type Publisher struct {
	history *history.History
	offers  *Offers
	care    census.Care
	secret  trust.Secret
	key     func() directory.Key
	gleaner *Gleaner

	press     directory.Press
	waiting   clients.Queue
	ahead     clients.Notes[*clients.Session, event.Spans] // the volumes that each was sent while it waited
	news      bool                                         // since Publish last ran, a phone has synced or something has been made
	making    bool
	justMade  bool
	restUntil time.Duration
}

// NewPublisher has made nothing yet. With no care, it never does.
func NewPublisher(h *history.History, offers *Offers, gleaner *Gleaner, care census.Care, secret trust.Secret, key func() directory.Key) *Publisher {
	return &Publisher{history: h, offers: offers, gleaner: gleaner, care: care, secret: secret, key: key}
}

// Offer follows a phone's sync. A slow phone is left out: it would never be asked for these parts, and each byte costs
// ten times the airtime.
func (p *Publisher) Offer(c *clients.Session, now time.Duration) {
	if p.care != nil && c.Client.Mirror == nil && !c.Client.Slow() && now >= p.restUntil {
		p.waiting.Add(c)
		p.news = true
	}
}

// Due reports whether Publish can do something for a phone. It is told whether the charts in use are being worked out.
func (p *Publisher) Due(listing bool) bool {
	return len(p.waiting) > 0 && !p.making && (!listing || p.news)
}

// Busy reports whether a phone that has synced has yet to be served.
func (p *Publisher) Busy() bool { return len(p.waiting) > 0 }

// Pressed is the result of Publish's job.
type Pressed struct {
	press directory.Press
	ahead bool // it made only the volumes, and the phones still wait for a snapshot
	err   error
}

// Charts is where a publisher gets what goes into a snapshot.
type Charts interface {
	// InUse lists the charts in use, as of some positions or later, and the positions that it accounts for.
	// It fails while they are being worked out.
	InUse(read event.Spans) (_ census.Shortlist, judged event.Spans, ok bool)
	// Lately is the positions that may have been stamped from some time on, and that time. See census.Shortlist.
	Lately() (event.Spans, int64)
	// History is safe on any goroutine.
	History() census.History
}

// Publish sends the waiting phones what they lack, and returns a job if something must be made first. They wait for
// one making at most, though the history may have moved on again by its end.
//
// A snapshot needs the charts in use, and a server's first list of those takes minutes. A phone that had no directory is
// sent volumes meanwhile, so that a replacement could fetch an opened chart's pages first.
func (p *Publisher) Publish(charts Charts, send func(*clients.Session, []directory.Part)) func() Pressed {
	plan := directory.PlanFor(p.history.Extent, p.history.Ledger.Known(), p.history.Term())
	var withSnapshot, volumesFirst bool
	p.news = false
	p.waiting.Serve(func(c *clients.Session) bool {
		if !c.Fenced {
			return true
		}
		phone, room := c.Client.Member.Phone, c.Client.Space.Room/directory.Share
		has := p.offers.Of(c.Client)
		if has.SnapshotRevoked(p.history.Roster) {
			has.Snapshot = nil
		}
		ahead := p.ahead.Of(c)
		hadNone := len(has.Volumes) == 0 || len(*ahead) > 0
		has.Volumes = has.Volumes.Union(*ahead)
		old, preserved := p.gleaner.Preserve(c.Client)
		volumes, snapshot := p.press.Lacks(plan, plan.Owed(has, phone))
		snapshot = snapshot && !preserved
		if (volumes || snapshot) && !p.justMade {
			withSnapshot = withSnapshot || snapshot
			if hadNone {
				volumesFirst = volumesFirst || volumes
				parts := p.press.Volumes(has, phone, room)
				for _, part := range parts {
					*ahead = ahead.Union(part.Name.Span)
				}
				send(c, parts)
			}
			return false
		}
		p.ahead.Reset(c)
		parts := p.press.Parts(plan, has, phone, room)
		if preserved {
			parts = slices.DeleteFunc(parts, func(part directory.Part) bool { return part.Name.Kind.IsSection() })
			parts = append(parts, directory.Fitting(old, phone, room)...)
		}
		if len(parts) > 0 {
			send(c, parts)
		}
		return true
	})
	p.justMade = false
	if len(p.waiting) == 0 {
		return nil
	}
	from := directory.Source{Care: p.care}
	known := true
	if withSnapshot {
		var judged event.Spans
		if from.Shortlist, judged, known = charts.InUse(plan.Covers()); known {
			from.Complete = !p.mayYetCome(plan.Covers().Minus(judged))
			from.Lately, from.Shortlist.Since = charts.Lately()
		} else if !volumesFirst {
			return nil
		}
	}
	view := p.history.Ledger.View()
	from.History, from.ChartsIn, from.Sealed = charts.History(), view.ChartsIn, view.Sealed
	return p.make(plan, withSnapshot && known, !known, from)
}

// mayYetCome reports whether any of some positions is that of a record which has not been given up.
func (p *Publisher) mayYetCome(set event.Spans) bool {
	return len(set.Minus(p.history.Roster.WrittenOff()).Minus(p.history.MissingPictures())) > 0
}

func (p *Publisher) make(plan directory.Plan, snapshot, ahead bool, from directory.Source) func() Pressed {
	for _, span := range plan.Covers() {
		from.Ends = append(from.Ends, p.stampedBy(span))
	}
	signer := directory.Signer{Term: p.history.Term(), Secret: p.secret, Key: new(p.key()), Remember: p.history.Ledger.View().Remember}
	press := p.press
	p.making = true
	return func() Pressed {
		made, err := press.Make(plan, snapshot, from, signer)
		return Pressed{press: made, ahead: ahead, err: err}
	}
}

// Finish takes the job's result.
func (p *Publisher) Finish(result Pressed, now time.Duration) {
	p.making = false
	p.news = true
	p.justMade = !result.ahead || result.err != nil
	p.press = result.press
	if result.err != nil && !errors.Is(result.err, ledger.ErrStale) {
		p.restUntil = now + pressRest
	}
}

// stampedBy is the latest time of the runs that have any of a span. If an import ends the span, no run's time shows how
// recent the writes before that are, and the span is never to be taken for old.
func (p *Publisher) stampedBy(span event.Span) (latest int64) {
	var last int64
	for _, page := range (event.Spans{span}).Pages() {
		for _, it := range p.history.Runs.InPage(page) {
			latest = max(latest, it.Time)
			last = it.Time
		}
	}
	if last != 0 && p.history.Backdated(span.Term, last) {
		return math.MaxInt64
	}
	return latest
}
