package drugs

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

// The reasons why it is not known whether a dose is due.
const (
	WhyTiming      = "timing"      // the order's timing could not be read
	WhyUnfiled     = "unfiled"     // the order, or a dose that may be its own, is under To sort
	WhyParted      = "parted"      // its latest dose is on another patient's chart
	WhyUnconfirmed = "unconfirmed" // staff who continued a referred order could not tell when its next dose is
	WhyResent      = "resent"      // staff corrected its latest dose, and another system has sent that again
	WhyClock       = "clock"       // a wrong clock dated the order, or a dose that may be its last
	WhyLost        = "lost"        // a record that is missing may be its dose
	WhyRebuilding  = "rebuilding"  // the server is still gathering records
	WhyOffline     = "offline"     // there is no server to tell of colleagues' doses
	WhyReferred    = "referred"    // the site that referred the patient could not tell
	WhyUnheard     = "unheard"     // a silent phone may hold the dose
)

// mostEarly is how long before it is due a dose is taken to have possibly been given, in milliseconds.
const mostEarly = 2 * hour

// mostAsked is how many phones an order names.
const mostAsked = 3

// A care is the last that an order has had: its making, or a dose. The zero value is doubted by every silence.
type care struct {
	at    int64 // by the earliest of the clocks that date it
	dosed bool
}

// MayKnowUntil is the latest time from which a silent phone may know of an order or a patient. One that fell silent in use
// may be at work where the server cannot hear it, and a colleague can bring a new one there.
func MayKnowUntil(s silence.Silence) int64 {
	if s.InUse {
		return s.Knew + record.DoseMatters.Milliseconds()
	}
	return s.Knew
}

// mayBeFollowedBy reports whether a silent phone could have given the next dose. Only a dose ends that doubt at once.
func (c care) mayBeFollowedBy(s silence.Silence) bool {
	if c.dosed {
		return c.at <= s.Knew
	}
	return c.at <= MayKnowUntil(s)
}

// unseenDose is the one rule for whether a reader may lack a dose that follows some care, and is due at some time. It gives
// the reason, or nothing, and the silences that could hide such a dose. The doubt must be narrowed to the patient.
func unseenDose(d record.Doubt, after care, due int64) (why string, hiding []silence.Silence) {
	for _, s := range d.Silences {
		if after.mayBeFollowedBy(s) && due-mostEarly <= s.Until {
			why, hiding = WhyUnheard, append(hiding, s)
		}
	}
	switch {
	case d.Offline, d.EarlierStay && !after.dosed:
		why = WhyOffline
	case d.Rebuilding && d.Since == 0:
		why = WhyRebuilding
	}
	return why, hiding
}

// whomToAsk names the first few of some silent phones.
func whomToAsk(hiding []silence.Silence) (names []string) {
	for _, s := range hiding {
		if s.Name != "" && len(names) < mostAsked && !slices.Contains(names, s.Name) {
			names = append(names, s.Name)
		}
	}
	return names
}

// lastCare goes by the dose alone if there is one, since an order may be sent again after it. It takes an order that
// was made out of the server's reach to have been shown to any phone that was, too.
func (o Order) lastCare() care {
	switch {
	case o.ownDose != 0:
		return care{at: min(o.ownDose, o.lastWritten) - o.lead, dosed: true}
	case o.madeAway:
		return care{}
	}
	return care{at: min(o.made-o.lead, cmp.Or(o.inherited, o.made))}
}

// noteForerunners has an order go by the earlier ones of its drug that were open when it was made, or just before.
// A phone that knows only those could have given a dose that counts against it. Nor does it know that one has been struck.
func (l *List) noteForerunners(o *order) {
	for _, earlier := range record.Tail(l.byDrug[o.drugKey], record.LeastReach) {
		ended := cmp.Or(earlier.stoppedAt, earlier.EndsAt, o.Time)
		if byWriting(earlier.record, o.record) < 0 && !earlier.Completed && o.Time-ended < mostEarly {
			o.inherit(earlier.lastCare())
		}
	}
	for _, struck := range record.Tail(l.struck[o.drugKey], record.LeastReach) {
		if byWriting(struck.record, o.record) < 0 && o.made-l.lastCorrection < mostEarly {
			o.inherit(struck.lastCare())
		}
	}
}

func (o *order) inherit(earlier care) {
	o.madeAway = o.madeAway || earlier == care{}
	o.inherited = min(cmp.Or(o.inherited, o.made), earlier.at)
}

// noteStruck lists the struck orders by drug, and notes when the last of them can have been struck.
func (l *List) noteStruck() {
	l.struck = map[string][]*order{}
	for _, r := range l.chart.History {
		if o := l.byID[r.ID]; o != nil && r.Struck {
			o.noteClock()
			l.struck[o.drugKey] = append(l.struck[o.drugKey], o)
		}
		if r.Kind == record.KindCorrection && l.byID[r.Ref("target")] != nil || r.Kind == record.KindOrder && r.EnteredInError() {
			l.lastCorrection = max(l.lastCorrection, r.Written(), r.Entry.Stamped*1000)
		}
	}
}

// noteClock notes how the clock that dated the order's last record stood with the server's, by which silences are timed.
// An order or a dose is shown from when it is written, whatever later time it states.
func (o *order) noteClock() {
	o.made, o.madeAway = min(o.Time, o.record.Written()), o.record.Entry.Fields.WrittenWhile(event.NoServer)
	last := o.lastKnown().Last()
	if o.lastWritten = last.Written(); last.Position.Seq == 0 {
		o.unstamped = last.Written()
	} else {
		o.lead = max(0, last.NoLaterThanStamp(last.Written())-(last.Entry.Stamped+1)*1000)
	}
}

// HiddenBy gives the silences that could hide the order's next dose.
func (o Order) HiddenBy(d record.Doubt) []silence.Silence {
	if !o.Open() {
		return nil
	}
	_, hiding := unseenDose(d, o.lastCare(), cmp.Or(o.DueAt, o.ExpectedAt))
	return hiding
}

// UnorderedHiddenBy gives the silences of phones that knew of a chart, and could have given a drug under no order. No later
// dose would end that doubt for every drug, so it ends when a dose from the start of the silence would no longer matter.
func UnorderedHiddenBy(chart []*record.Record, d record.Doubt) []silence.Silence {
	return slices.DeleteFunc(slices.Clone(d.Silences), func(s silence.Silence) bool {
		known := func(r *record.Record) bool { return r.NoLaterThanStamp(r.Written()) <= s.Knew }
		return d.Now-s.Knew >= record.DoseMatters.Milliseconds() || !slices.ContainsFunc(chart, known)
	})
}

// markUnknown withdraws what is said to be due, wherever the chart could hide a dose.
func (l *List) markUnknown() {
	loss := l.lastLoss()
	l.noteStruck()
	for _, o := range l.orders {
		if o.Shape == UnknownShape && o.Open() && !o.OnHold {
			o.DueState, o.UnknownWhy = DueUnknown, WhyTiming
		}
		awaitsDose := o.DueState == DueYes || o.Shape == Once && o.Open()
		o.unfiled = slices.DeleteFunc(o.unfiled, func(d *dose) bool { return !awaitsDose || d.At <= o.ownDose })
		switch {
		case l.mayHaveLostDose(o, loss):
			o.doubt(WhyLost)
		case len(o.unfiled) > 0 || l.chart.Unfiled(o.record):
			o.doubt(WhyUnfiled)
		}
		o.noteClock()
		l.noteForerunners(o)
		o.allowFor(l.chart.Site.Doubt)
	}
	l.doubtMisdated()
	l.doubtReferred()
}

// doubt marks an open order as one that may have a later dose than the chart shows. It marks a lapsed one too, since that
// leaves on the patient's summary.
func (o *Order) doubt(why string) {
	if !o.Open() && !o.Lapsed || why == "" {
		return
	}
	o.DosesUnknown, o.UnknownWhy = true, cmp.Or(o.UnknownWhy, why)
	o.ownDoubt = o.ownDoubt || why != WhyOffline && why != WhyRebuilding
	if o.DueState == DueYes {
		o.DueState, o.ExpectedAt, o.DueAt = DueUnknown, o.DueAt, 0
	}
}

// allowFor doubts an order if the chart's holder may lack its latest dose.
func (o *Order) allowFor(d record.Doubt) {
	why, hiding := unseenDose(d, o.lastCare(), cmp.Or(o.DueAt, o.ExpectedAt))
	if why != WhyUnheard {
		o.doubt(why)
	}
	if o.Open() && len(hiding) > 0 {
		o.doubt(WhyUnheard)
		o.Ask = whomToAsk(hiding)
	}
	if d.DueOnlyByLead(cmp.Or(o.DueAt, o.NotBefore)) {
		o.doubt(WhyClock)
	}
	if record.InFuture(o.unstamped, d.Now) {
		o.doubt(WhyClock)
		o.ExpectedAt = min(o.ExpectedAt, d.Now)
	}
}

// Doubted gives a copy of a chart's orders that allows for what its holder may lack. It is for a reader who learns that
// only after folding.
func Doubted(orders []Order, d record.Doubt) []Order {
	orders = slices.Clone(orders)
	for i := range orders {
		orders[i].allowFor(d)
	}
	if d.Since != 0 {
		doubtBefore(d.Since, orders)
	}
	return orders
}

// doubtBefore doubts the orders that would read differently if doses from before a time are missing.
func doubtBefore(since int64, orders []Order) {
	orderedBefore, misfiled := map[string]bool{}, map[string]bool{} // by drug
	for _, o := range orders {
		if o.earliest < since {
			orderedBefore[o.drugKey] = true
			// If this order's one dose is missing, the dose that was filed under it belongs to a later order, and so on.
			misfiled[o.drugKey] = misfiled[o.drugKey] || o.Shape == Once && o.hasUnnamed
		}
	}
	for i := range orders {
		o := &orders[i]
		mayLackOwn := o.Time < since || orderedBefore[o.drugKey] && o.LastDose < since
		mayBeDelayed := o.Shape == Scheduled && o.DueAt < since+o.interval()
		mayHaveMisfiled := misfiled[o.drugKey] && o.ownDose < o.lastUnnamed && o.Time < o.lastUnnamed+minute
		if mayLackOwn || mayBeDelayed || mayHaveMisfiled {
			o.Due = 0 // the slot's number counts every dose of the order
		}
		if mayHaveMisfiled || o.Shape == AsNeeded || (mayLackOwn || mayBeDelayed) && o.ownDose < since {
			o.doubt(WhyRebuilding)
		}
		if o.LastDose < since {
			o.LastDose = 0
		}
	}
}

// lastLoss is the latest position that may hide a dose: that of a dose whose body is missing or that a long chart had no
// room for, or one that is written off or on no reachable phone and that may be this chart's.
func (l *List) lastLoss() (last event.Position) {
	site := l.chart.Site
	var lost event.Spans
	for _, chain := range l.chart.Chains {
		if site.Sought != nil {
			lost = lost.Union(site.Sought(chain))
		}
		if site.Cleared == nil {
			lost = lost.Union(site.WrittenOff)
		} else if len(site.WrittenOff) > 0 {
			lost = lost.Union(site.WrittenOff.Minus(site.Cleared(chain)))
		}
	}
	if len(lost) > 0 {
		last = lost[len(lost)-1].Last()
	}
	if site.Abridged != nil && last.Before(site.Abridged.LastCutDose()) {
		last = site.Abridged.LastCutDose()
	}
	for _, r := range l.chart.History {
		if r.Kind == record.KindDose && r.Missing && !r.Struck && last.Before(r.Position) {
			last = r.Position
		}
	}
	return last
}

// lastKnown gives an order's record, and that of its last dose if it has one.
func (o *order) lastKnown() record.History {
	if len(o.doses) == 0 {
		return record.History{o.record}
	}
	return record.History{o.record, o.doses[len(o.doses)-1].record}
}

// mayHaveLostDose reports whether a dose at a lost position could be later than the order's last. Orders are kept in more
// places than doses, so one can also outlive its own page, and a dose that was in it.
func (l *List) mayHaveLostDose(o *order, loss event.Position) bool {
	known := o.lastKnown()
	known[0] = o.firstSent().record
	if len(o.doses) == 0 && !known[0].Returned() && l.chart.Site.WrittenOff.Has(known[0].Place()) {
		return true
	}
	return loss.Seq != 0 && !slices.ContainsFunc(known, func(r *record.Record) bool {
		return o.happenedAfter(r, loss) && !l.chart.Site.Unended.Brought(r.Entry)
	})
}

// happenedAfter reports whether an order or its dose surely came after whatever is at a lost position. A later stamp is
// not enough for a record from paper, or from a phone that was away: it must be dated within half an interval of its stamp.
func (o *order) happenedAfter(r *record.Record, loss event.Position) bool {
	if r.Position.Seq != 0 && r.Place().Before(loss) {
		return false
	}
	at := r.Written()
	if r.Kind == record.KindDose && r.DoneEarlier() {
		at = r.At()
	} else if seen := r.Entry.Seen.All; r.Entry.FirstStamp() == r.Place() && len(seen) > 0 && loss.Before(seen[len(seen)-1].Last()) {
		return true
	}
	return max(r.Entry.Stamped*1000, r.Written())-at < max(o.interval()/2, record.CloseCare.Milliseconds())
}
