package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"

	"lifeboat/internal/api/reply"
	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
	"lifeboat/internal/server"
)

// mostLinesAbridged is the longest end of a timeline that is worth reading without the rest.
const mostLinesAbridged = 10_000

// A reading is the chains that one fold has asked for.
type reading map[event.Entity]server.Chart

// siteOf gives the fold all that it needs but Read.
func (a *api) siteOf(names *server.Snapshot) clinic.Site {
	return clinic.Site{Kin: a.kin.of, Staffed: clinic.Among(names.Wards()), Author: names.Author, Ward: names.Ward, Zone: zoneOf(names)}
}

type chart struct {
	event.Entity
	mark
	Lacks string `json:"lacks"`
	// Early is set if the chart is in use, and is given in mid-rebuild because it has what care needs.
	Early *server.Early `json:"early,omitempty"`
	// Fingerprint is of this entity's own chains, even if others are merged with it.
	Fingerprint event.Hash      `json:"fingerprint"`
	Patient     *clinic.Patient `json:"patient,omitempty"`
	Unit        *clinic.Unit    `json:"unit,omitempty"`
	Records     int             `json:"records"`

	complete bool // the reader will not take it early
	timeline []*clinic.Record
	names    *server.Snapshot
	room     *chartRoom
	last     int // how many lines of the timeline are wanted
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
		err := afresh(func() error { return a.foldChart(r.Context(), &c) })
		return c.Standing, c.Early != nil, err
	})
	if err == nil {
		err = a.settle(r.Context())
	}
	switch {
	case err != nil:
		return err
	case c.Records == 0 && !c.Partial:
		return &reply.Error{Status: http.StatusNotFound, Err: fmt.Errorf("there is no record of %s %q", c.Type, c.Key), Detail: c.mark}
	}
	quoteDeepBodies(c.timeline)
	c.timeline = c.timeline[max(len(c.timeline)-last, 0):]
	return c.send(w)
}

// foldChart abridges a long chart if only its end is wanted, and reads it whole if that turns out not to be enough.
func (a *api) foldChart(ctx context.Context, c *chart) error {
	if err := a.peek(ctx, func(s *server.Server) { c.names = s.Snapshot() }); err != nil {
		return err
	}
	a.kin.update(c.names.Named())
	site := a.siteOf(c.names)
	site.EachLateDose = true
	if c.last <= mostLinesAbridged {
		read := reading{}
		abridging, allowance := site.Within(a.chainReader(ctx, c, read, true), clinic.Need{Weight: a.lanes.abridgedWeight, Lines: c.last})
		if err := c.fold(abridging, read); err != nil {
			return err
		}
		omitted := allowance.Omitted(clinic.TypeOf(c.Entity))
		if allowance.Enough() && (omitted == 0 || !c.listsRecords() || c.room.total > largestChart) {
			c.Records += omitted
			return a.judge(ctx, c, site, read)
		}
	}
	read := reading{}
	whole := a.chainReader(ctx, c, read, false)
	site.Read = func(e event.Entity) ([]event.Entry, error) { return whole(e, nil) }
	if err := c.fold(site, read); err != nil {
		return err
	}
	return a.judge(ctx, c, site, read)
}

// listsRecords reports whether the chart may say whose each of its records is, old notes and all.
func (c *chart) listsRecords() bool {
	p := c.Patient
	return p != nil && (len(p.Rivals) > 0 || len(p.Chains) > len(p.Keys))
}

// chainReader reads the chains of a chart, off the server's thread and once there is room, and notes them in a reading.
func (a *api) chainReader(ctx context.Context, c *chart, read reading, abridged bool) event.ChartReader {
	var others glancer
	return func(e event.Entity, thin event.Thinner) ([]event.Entry, error) {
		if clinic.TypeOf(e) != clinic.TypeOf(c.Entity) {
			if entries, ok := others.read(ctx, a, e); ok {
				return entries, nil
			}
		}
		if err := c.room.admit(ctx, a, e, abridged); err != nil {
			return nil, err
		}
		var load func() (server.Chart, error)
		err := a.peek(ctx, func(s *server.Server) {
			if clinic.Folded(c.Entity) && !c.complete {
				load = s.EarlyChart(e, thin)
			} else {
				load = s.ThinChart(e, thin)
			}
		})
		if err = cmp.Or(err, ctx.Err()); err == nil {
			read[e], err = load()
		}
		return read[e].Entries, err
	}
}

// judge says how far a chart that has been folded can be trusted.
func (a *api) judge(ctx context.Context, c *chart, site clinic.Site, read reading) error {
	st, mayLack := read.standing(c.Entity)
	c.mark = markOf(st)
	c.Fingerprint = read[c.Entity].Fingerprint
	c.Partial = c.Partial || mayLack
	doubt := clinic.Doubt{Rebuilding: st.State == server.Rebuilding, Gaps: mayLack, Unheard: len(st.Unheard)}
	if doubt.Unheard == 0 && (st.Stale || st.State == server.CaughtUp) {
		doubt.Unheard = -1
	}
	c.Early = nil
	if early := read.early(c.Entity); early != nil && c.inUse() {
		c.Early = early
		doubt = c.narrow(doubt)
	}
	c.Lacks = site.Lacks(c.timeline, doubt)
	if st.State == server.Rebuilding && c.Early == nil {
		return a.hurry(ctx, c, read)
	}
	return nil
}

// fold fills in the timeline and, for a type that has one, the state.
func (c *chart) fold(site clinic.Site, read reading) (err error) {
	switch clinic.TypeOf(c.Entity) {
	case clinic.PatientType:
		if c.Patient, err = site.Patient(c.Key); err == nil {
			c.timeline, c.Patient.Timeline = c.Patient.Timeline, nil
		}
	case clinic.UnitType:
		if c.Unit, err = site.Unit(c.Key); err == nil {
			c.timeline, c.Unit.Timeline = c.Unit.Timeline, nil
		}
	default:
		c.timeline, err = site.Timeline(c.Entity)
	}
	c.Records = len(c.timeline)
	if _, ok := read[c.Entity]; !ok && err == nil { // its type is spelt oddly, and has no record under that spelling
		_, err = site.Read(c.Entity)
	}
	return err
}

var worstFirst = []server.State{server.Rebuilding, server.Gaps, server.CaughtUp, server.Whole}

// standing is the worst of an entity's own and those of the entities merged with it.
func (read reading) standing(of event.Entity) (st server.Standing, mayLack bool) {
	st, mayLack = read[of].Standing, read[of].MayLack
	for entity, c := range read {
		if entity == of || clinic.TypeOf(entity) != clinic.TypeOf(of) {
			continue
		}
		st.Missing, mayLack = st.Missing+c.Standing.Missing, mayLack || c.MayLack
		if slices.Index(worstFirst, c.Standing.State) < slices.Index(worstFirst, st.State) {
			st.State = c.Standing.State
		}
	}
	return st, mayLack
}
