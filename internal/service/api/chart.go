package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/api/reply"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/referral"
)

// mostLinesAbridged is the longest end of a timeline that is worth reading without the rest.
const mostLinesAbridged = 10_000

// A reading is the chains that one fold has asked for.
type reading map[event.Entity]server.Chart

type chart struct {
	event.Entity
	mark
	Lacks phrase.Phrase `json:"lacks"`
	// Early is set if the chart is in use, and is given in mid-rebuild because it has what care needs.
	Early *server.Early `json:"early,omitempty"`
	// Fingerprint is of this entity's own chains, even if others are merged with it.
	Fingerprint event.Hash      `json:"fingerprint"`
	Patient     *clinic.Patient `json:"patient,omitempty"`
	Unit        *blood.Unit     `json:"unit,omitempty"`
	Records     int             `json:"records"`

	undecoded bool // it may have been read without old bodies that the server has
	awaited   bool // an earlier try found it in use, and could not give it yet
	complete  bool // the reader will not take it early
	inFull    bool // this fold waits for old bodies all the same
	timeline  []*record.Record
	stream    *clinic.Lines // set if the timeline has only what the state rests on
	// again shows a thinner one of the chains that were abridged, just as it was then.
	again map[event.Entity]func(event.Thinner) error
	names *server.Snapshot
	// judgedBy is the site as it was when the last chain was taken. The chart's standing vouches for nothing later, so
	// pages that arrive during a long fold are no reason to start again.
	judgedBy *server.Snapshot
	room     *chartRoom
	last     int // how many lines of the timeline are wanted
}

// alerts is those of the patient or the unit, if the chart is either's.
func (c *chart) alerts() []record.Alert {
	switch {
	case c.Patient != nil:
		return c.Patient.Alerts
	case c.Unit != nil:
		return c.Unit.Alerts
	}
	return nil
}

// entityOf reads an entity from the path or else from the query. Clients take "." and ".." out of a path, even escaped.
func entityOf(r *http.Request) (event.Entity, error) {
	part := func(name string) string { return cmp.Or(r.PathValue(name), r.URL.Query().Get(name)) }
	e := event.Entity{Type: part("type"), Key: part("key")}
	if e.Type == "" || e.Key == "" {
		return e, reply.Errorf(http.StatusBadRequest, "ask for charts/TYPE/KEY, or charts?type=TYPE&key=KEY")
	}
	return e, nil
}

func (a *api) chart(w http.ResponseWriter, r *http.Request) error {
	entity, errEntity := entityOf(r)
	last, err := limit(r, "last")
	complete, errComplete := flag(r, "complete")
	if err := cmp.Or(errEntity, err, errComplete); err != nil {
		return err
	}
	c := chart{Entity: entity, room: a.lanes.newChartRoom(), last: last, complete: complete}
	defer c.room.release()
	err = a.awaitSettled(r, func() (server.Standing, bool, error) {
		if err := a.awaitOutboxes(r); err != nil {
			return server.Standing{}, false, err
		}
		if standing, farOff, err := a.chartsFarOff(r); farOff || err != nil {
			return standing, false, err
		}
		err := afresh(func() error { return a.foldSoonest(r.Context(), &c) })
		c.awaited = !complete && c.Standing.State == server.Rebuilding && c.inUse()
		return c.Standing, c.Early != nil, err
	})
	if err == nil {
		err = a.do(r.Context(), func(s *server.Server) { // this also waits until all that was read is durable
			if c.Records > 0 {
				s.LogReading(access.OpenedChart, entity, "")
			}
		})
	}
	switch {
	case err != nil:
		return err
	case c.Records == 0 && !c.Partial:
		return &reply.Error{Status: http.StatusNotFound, Err: fmt.Errorf("there is no record of %s %q", c.Type, c.Key), Detail: c.mark}
	}
	return c.send(w)
}

// foldSoonest gives a chart in use without waiting for its old bodies to be decoded. Any other chart is of no use
// without those, so it waits.
func (a *api) foldSoonest(ctx context.Context, c *chart) error {
	c.undecoded = false
	err := a.foldChart(ctx, c)
	if errors.Is(err, errStillLacking) {
		return nil
	}
	if err != nil || !c.undecoded || c.Early != nil || !c.Standing.Unsettled() {
		return err
	}
	if c.inUse() && c.names.Standing().Missing > 0 {
		return nil // it probably waits for a page that is on its way, and the next try will be early
	}
	c.inFull = true
	defer func() { c.inFull = false }()
	return a.foldChart(ctx, c)
}

// foldChart reads a chart under all its spellings, and judges it.
func (a *api) foldChart(ctx context.Context, c *chart) error {
	var phones int
	err := a.peek(ctx, func(s *server.Server) {
		c.names = s.Snapshot()
		c.judgedBy = c.names
		phones = s.Roster().Size()
	})
	if err != nil {
		return err
	}
	c.stream = nil
	c.again = map[event.Entity]func(event.Thinner) error{}
	spellings := cases.NewKin(c.names.Kin)
	site := cases.SiteOf(c.names, spellings.Of)
	site.EachLateDose = true
	site.Doubt = record.Doubt{} // judge applies the chart's own doubt, which may be less than the site's
	if err := a.foldIn(ctx, c, site); err != nil || spellings.Err != nil {
		return cmp.Or(spellings.Err, err)
	}
	var joined bool
	if err := a.peek(ctx, func(s *server.Server) { joined = s.Roster().Size() != phones }); err != nil {
		return err
	}
	if grown, err := spellings.Grown(c.judgedBy.Kin); err != nil || !joined && !grown {
		return err
	}
	// A spelling came after the fold had asked for them, so the chart's standing would vouch for records that it has not read.
	// Or a phone did, whose records would have no author and no ward.
	return a.foldChart(ctx, c)
}

// foldIn abridges a long chart, and reads it whole if that turns out not to be enough.
func (a *api) foldIn(ctx context.Context, c *chart, site clinic.Site) error {
	if done, err := a.foldAbridged(ctx, c, site); done || err != nil {
		return err
	}
	read := reading{}
	whole := a.chainReader(ctx, c, read, false)
	site.Read = func(e event.Entity) ([]event.Entry, error) { return whole(e, nil) }
	if err := c.fold(site, read); err != nil {
		return err
	}
	return a.judge(ctx, c, site, read)
}

// foldAbridged keeps the last lines if only those are wanted. Otherwise they are read again as they are sent.
func (a *api) foldAbridged(ctx context.Context, c *chart, site clinic.Site) (done bool, _ error) {
	need := clinic.Need{Weight: a.lanes.abridgedWeight, Lines: c.last}
	if c.last > mostLinesAbridged {
		need.Lines = 0
		need.EveryClock = true
	}
	read := reading{}
	site, allowance := site.Within(a.chainReader(ctx, c, read, true), need)
	if c.awaited {
		site.Read = a.unlessLacking(ctx, c, site.Read, read, allowance)
	}
	if err := c.fold(site, read); err != nil {
		return false, err
	}
	omitted := allowance.Omitted(record.TypeOf(c.Entity))
	streamed := omitted > 0 && need.Lines < c.last
	fits := c.room.fitsWhole()
	switch {
	case fits && (!allowance.Enough() || omitted > 0 && c.listsRecords()):
		return false, nil
	case streamed && fits && (!read.plain(c.Entity) || c.room.chains.total <= int64(need.Weight)*3/2): // which it has room for
		return false, nil
	}
	c.Records += omitted
	if c.Patient != nil { // which leaves out those of the patients that it was split from
		c.Records = c.Patient.Records
	}
	if streamed {
		if err := a.startStream(ctx, c, site, read); err != nil {
			return false, err
		}
	}
	err := a.judge(ctx, c, site, read)
	if !allowance.Enough() { // there is no better answer to be had
		c.Partial = true
		c.Early = nil
		c.Lacks = "This chart is too large to read in full, so it may lack anything, allergies included. An export has all its records."
		if streamed && !allowance.CutTie() {
			c.Lacks = "This chart is too large to sum up in full, so its state may lack anything, allergies included. Its timeline has every record that the server has."
		}
	}
	return true, err
}

// startStream prepares to send a timeline that is too long to keep.
func (a *api) startStream(ctx context.Context, c *chart, site clinic.Site, read reading) (err error) {
	kept := func(e event.Entity) []event.Entry { return read[e].Entries }
	c.stream, err = site.Lines(c.Entity, kept, func(e event.Entity, thin event.Thinner) error { return c.again[e](thin) })
	if err != nil {
		return err
	}
	allAtOnce, err := c.room.admitStream(ctx, c.stream.Reread())
	if !allAtOnce {
		c.stream.AtOnce = mostStreamed
		c.stream.Spill = a.spill
	}
	if err != nil || read.plain(c.Entity) {
		return err
	}
	c.Records = 0 // some that were left out may be in two chains, or another patient's
	return c.stream.Each(func(*record.Record) { c.Records++ })
}

// plain reports whether one chain has all of a chart's records, and nothing may be missing from it.
func (read reading) plain(of event.Entity) bool {
	chains := 0
	for entity, c := range read {
		if record.TypeOf(entity) == record.TypeOf(of) && len(c.Entries) > 0 {
			if chains++; c.MayLack || c.Spared {
				return false
			}
		}
	}
	return chains == 1
}

// listsRecords reports whether the chart may say whose each of its records is, old notes and all.
func (c *chart) listsRecords() bool {
	p := c.Patient
	return p != nil && (len(p.Rivals) > 0 || len(p.Chains) > len(p.Keys))
}

// chainReader reads the chains of a chart, off the server's thread and once there is room, and notes them in a reading.
// A fold may ask for a chain twice. It gets it as it first was, or the chart would be judged by records that it does not show.
func (a *api) chainReader(ctx context.Context, c *chart, read reading, abridged bool) event.ChartReader {
	var others glancer
	taken := map[event.Entity]chainLoader{}
	return func(e event.Entity, thin event.Thinner) (_ []event.Entry, err error) {
		if taken[e] == nil && record.TypeOf(e) != record.TypeOf(c.Entity) {
			if entries, ok := others.read(ctx, a, e); ok {
				return entries, nil
			}
		}
		if taken[e] == nil {
			if taken[e], err = a.takeChain(ctx, c, e, abridged); err != nil {
				return nil, err
			}
		}
		load := taken[e]
		var own []event.Entry // what the thinner has kept, before any are lent
		var whole int64
		read[e], err = load(func(entries []event.Entry) []event.Entry {
			whole += abridge.StateWeight(entries[min(len(own), len(entries)):])
			own = thin(entries)
			return own
		})
		if given := abridge.StateWeight(read[e].Entries); err == nil {
			err = c.room.admitState(ctx, e, abridge.ChainWeight+max(whole, given), abridge.ChainWeight+given, abridged)
		}
		heldBack := read[e].HeldBack
		c.again[e] = func(other event.Thinner) error {
			_, err := load(func(entries []event.Entry) []event.Entry {
				if heldBack != nil {
					hidden := heldBack(entries)
					entries = slices.DeleteFunc(entries, func(e event.Entry) bool { return hidden.Has(e.Position) })
				}
				return other(entries)
			})
			return err
		}
		if abridged && read[e].Spared {
			c.again[e] = withLent(c.again[e], lentAmong(read[e].Entries, own))
		}
		return read[e].Entries, err
	}
}

// A chainLoader reads a chain as it was at one moment. It uses the thinner only if the chain was taken to be abridged.
type chainLoader func(event.Thinner) (server.Chart, error)

func (a *api) takeChain(ctx context.Context, c *chart, e event.Entity, abridged bool) (chainLoader, error) {
	if err := c.room.admit(ctx, a, e, abridged); err != nil {
		return nil, err
	}
	var thin, through event.Thinner
	if abridged {
		through = func(entries []event.Entry) []event.Entry { return thin(entries) }
	}
	var load func() (server.Chart, error)
	err := a.peek(ctx, func(s *server.Server) {
		if record.TypeOf(e) == record.TypeOf(c.Entity) {
			c.judgedBy = s.Snapshot()
			s.HurryPictures(e)
		}
		if record.Folded(c.Entity) && !c.complete && !c.inFull {
			load = s.EarlyChart(e, through)
			c.undecoded = c.undecoded || s.Deferring()
		} else {
			load = s.ThinChart(e, through)
		}
	})
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	return func(with event.Thinner) (server.Chart, error) {
		thin = with
		return load()
	}, nil
}

// judge says how far a chart that has been folded can be trusted.
func (a *api) judge(ctx context.Context, c *chart, site clinic.Site, read reading) error {
	st, mayLack := read.standing(c.Entity)
	c.mark = markOf(st)
	c.Fingerprint = read[c.Entity].Fingerprint
	c.Partial = c.Partial || mayLack
	doubt := record.Doubt{Rebuilding: st.State == server.Rebuilding, Gaps: mayLack, Unheard: len(st.Unheard), Silences: st.Silences}
	doubt.Held = clinic.AwaitsReview(slices.Collect(maps.Keys(read)), st.Silences...)
	doubt.LostInReview = clinic.LostInReview(slices.Collect(maps.Keys(read)), c.timeline, st.Silences)
	if doubt.Unheard == 0 && (st.Stale || st.State == server.CaughtUp) {
		doubt.Unheard = -1
	}
	c.Early = nil
	if early := read.early(c.Entity); early != nil && (c.inUse() || c.leftSince(early.Since)) {
		c.Early = early
		doubt = c.narrow(doubt)
		for _, part := range read {
			doubt.Gaps = doubt.Gaps || part.Unsent
		}
	}
	if c.Patient != nil {
		c.Patient.Doubt(doubt)
		if c.Patient.AwaitsPhone() && !doubt.Held && doubt.LostInReview == 0 || len(c.Patient.MayHoldMore(c.timeline, doubt.Silences)) > 0 {
			doubt.Unheard = cmp.Or(doubt.Unheard, -1)
		}
	}
	doubt.UncheckedUntil = record.UncheckedUntil(c.alerts())
	doubt.CutReferral = record.HasCutReferral(c.alerts())
	c.Partial = c.Partial || doubt.UncheckedUntil != 0 || doubt.LostInReview != 0 || doubt.CutReferral
	c.Lacks = site.Lacks(c.timeline, doubt)
	if err := a.judgeBags(ctx, c, read); err != nil {
		return err
	}
	if c.Patient != nil && c.Lacks == phrase.Say("lacks.nothing") && referral.CameIncomplete(c.Patient) {
		c.Lacks = phrase.Say("lacks.referral")
	}
	if st.State == server.Rebuilding && c.Early == nil {
		return a.hurry(ctx, c, read)
	}
	return nil
}

// fold fills in the timeline and, for a type that has one, the state.
func (c *chart) fold(site clinic.Site, read reading) (err error) {
	switch record.TypeOf(c.Entity) {
	case record.PatientType:
		var patient *clinic.Patient
		if patient, err = site.Patient(c.Key); err == nil {
			c.Patient = patient
			c.timeline = c.Patient.Timeline
			c.Patient.Timeline = nil
		}
	case record.UnitType:
		var unit *blood.Unit
		if unit, err = site.Blood().Unit(c.Key); err == nil {
			c.Unit = unit
			c.timeline = c.Unit.Timeline
			c.Unit.Timeline = nil
		}
	default:
		c.timeline, err = site.Timeline(c.Entity)
	}
	c.timeline = record.History(c.timeline).AsListed()
	c.Records = len(c.timeline)
	if _, ok := read[c.Entity]; !ok && err == nil { // its type is spelt oddly, and has no record under that spelling
		_, err = site.Read(c.Entity)
	}
	return err
}

var worstFirst = []server.State{server.Rebuilding, server.Gaps, server.CaughtUp, server.Whole}

// standing is the worst of an entity's own and those of the entities merged with it.
func (read reading) standing(of event.Entity) (st server.Standing, mayLack bool) {
	st = read[of].Standing
	mayLack = read[of].MayLack
	for entity, c := range read {
		if entity == of || record.TypeOf(entity) != record.TypeOf(of) {
			continue
		}
		st.Missing += c.Standing.Missing
		mayLack = mayLack || c.MayLack
		if slices.Index(worstFirst, c.Standing.State) < slices.Index(worstFirst, st.State) {
			st.State = c.Standing.State
		}
		if c.Standing.AsOf.Before(st.AsOf) { // each is read at a moment of its own
			st.AsOf = c.Standing.AsOf
		}
		st.Silences = slices.Concat(st.Silences, c.Standing.Silences)
		st.Stale = st.Stale || c.Standing.Stale
		st.Unheard = withOthers(st.Unheard, c.Standing.Unheard)
		st.Except = withOthers(st.Except, c.Standing.Except)
	}
	return st, mayLack
}

// withOthers adds to a list, which may be shared, those of another that it lacks.
func withOthers(list, others []string) []string {
	if slices.Equal(list, others) {
		return list
	}
	return slices.Concat(list, slices.DeleteFunc(slices.Clone(others), func(s string) bool { return slices.Contains(list, s) }))
}
