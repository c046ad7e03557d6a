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

// A reading is the chains that one fold has asked for.
type reading map[event.Entity]server.Chart

// siteOf gives the fold all that it needs but Read.
func (a *api) siteOf(names *server.Snapshot) clinic.Site {
	return clinic.Site{Kin: a.kin.of, Staffed: clinic.Among(names.Wards()), Author: names.Author, Ward: names.Ward, Zone: zoneOf(names)}
}

// load asks the server for a reader of one entity, and runs it off the server's thread.
func load[T any](ctx context.Context, a *api, e event.Entity, ask func(*server.Server, event.Entity) func() (T, error)) (got T, err error) {
	err = afresh(func() (err error) {
		var read func() (T, error)
		if err = cmp.Or(ctx.Err(), a.peek(ctx, func(s *server.Server) { read = ask(s, e) })); err == nil {
			got, err = read()
		}
		return err
	})
	return got, err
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
	defer c.room.claim.Release()
	err = a.awaitSettled(r, func() (server.Standing, bool, error) {
		err := a.foldChart(r.Context(), &c)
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

func (a *api) foldChart(ctx context.Context, c *chart) error {
	var named []event.Entity
	err := a.peek(ctx, func(s *server.Server) {
		c.names = s.Snapshot()
		named = s.Named()
	})
	if err != nil {
		return err
	}
	a.kin.update(named)
	read := reading{}
	site := a.siteOf(c.names)
	var others glancer
	site.Read = func(e event.Entity) (_ []event.Entry, err error) {
		if clinic.TypeOf(e) != clinic.TypeOf(c.Entity) {
			if entries, ok := others.read(ctx, a, e); ok {
				return entries, nil
			}
		}
		if err := c.room.admit(ctx, a, e); err != nil {
			return nil, err
		}
		read[e], err = load(ctx, a, e, c.reader)
		return read[e].Entries, err
	}
	site.EachLateDose = true
	if err := c.fold(site); err != nil {
		return err
	}
	if _, ok := read[c.Entity]; !ok { // its type is spelt oddly, and has no record under that spelling
		if _, err := site.Read(c.Entity); err != nil {
			return err
		}
	}
	st, mayLack := read.standing(c.Entity)
	c.mark = markOf(st)
	c.Fingerprint = read[c.Entity].Fingerprint
	c.Records = len(c.timeline) + read[c.Entity].Omitted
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

// reader reads one chain. A type that has no state, such as a fridge, needs only the end of a timeline that may be
// half a million readings long.
func (c *chart) reader(s *server.Server, e event.Entity) func() (server.Chart, error) {
	const mostThinned = 10_000 // each page's entries are sifted with this many again
	folded := clinic.TypeOf(c.Entity) == clinic.PatientType || clinic.TypeOf(c.Entity) == clinic.UnitType
	if folded && !c.complete {
		return s.EarlyChart(e)
	}
	if folded || c.last > mostThinned {
		return s.Chart(e)
	}
	return s.ThinChart(e, func(entries []event.Entry) []event.Entry { return clinic.Ending(entries, c.last) })
}

// fold fills in the timeline and, for a type that has one, the state.
func (c *chart) fold(site clinic.Site) (err error) {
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
