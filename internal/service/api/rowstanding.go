package api

import (
	"context"
	"encoding/json"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/model/event"
)

// A rowStanding is how far one row of a list can be relied on: as a read of its chart would say, and not as the site.
type rowStanding struct {
	State   server.State `json:"state"`
	Missing int          `json:"missing"`  // entries that are known to be this chart's
	MayLack bool         `json:"may_lack"` // others could be
}

// A standingBasis is what a row's standing depends on, apart from its own chains.
type standingBasis struct {
	state, best     server.State
	missing, except int
}

// judgeRows gives each row its standing. That takes a read of its chart only while the site lacks something, and then
// only when the row or what the site lacks has changed.
func (f *folds) judgeRows(ctx context.Context, a *api, site server.Standing) error {
	basis := standingBasis{site.State, site.Best, site.Missing, len(site.Except)}
	var due []*folded
	for _, one := range f.byKey {
		if one.judgedBy != basis {
			due = append(due, one)
		}
	}
	if len(due) > 0 {
		f.rows = nil
	}
	return wake.Each(ctx, due, foldsAtOnce(), func(ctx context.Context, one *folded) (err error) {
		standing := rowStanding{State: site.State}
		if site.Unsettled() || site.Missing > 0 || len(site.Except) > 0 {
			standing, err = a.standingOf(ctx, one.chains)
		}
		if err == nil {
			judged := *one.row // callers may still be sending the old one
			judged.standing = standing
			one.row = &judged
			one.judgedBy = basis
		}
		return err
	})
}

// standingOf is the worst of the standings of a chart's chains.
func (a *api) standingOf(ctx context.Context, chains []event.Entity) (rowStanding, error) {
	keepNone := func(entries []event.Entry) []event.Entry { return entries[:0] }
	var loads []func() (server.Chart, error)
	err := a.peek(ctx, func(s *server.Server) {
		for _, chain := range chains {
			loads = append(loads, s.ThinChart(chain, keepNone))
		}
	})
	if err != nil {
		return rowStanding{}, err
	}
	read := reading{}
	for i, load := range loads {
		read[chains[i]], err = load()
		if err != nil {
			return rowStanding{}, err
		}
	}
	st, mayLack := read.standing(chains[0])
	return rowStanding{State: st.State, Missing: st.Missing, MayLack: mayLack}, nil
}

// appendTo adds the standing to a row's JSON object.
func (st rowStanding) appendTo(object []byte) []byte {
	text, _ := json.Marshal(st) // it has only strings, numbers and booleans
	object = append(object[:len(object)-len("}")], `,"standing":`...)
	return append(append(object, text...), '}')
}
