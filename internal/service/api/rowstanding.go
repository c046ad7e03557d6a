package api

import (
	"context"
	"encoding/json"

	"lifeboat/internal/core/charts"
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

// judgeRows gives each row the standing that its chart had when the row was read. That takes a second read only while
// the site lacks something, and then only when the row or what the site lacks has changed.
func (f *folds) judgeRows(ctx context.Context, site server.Standing, standings charts.Standings) error {
	basis := standings.Basis()
	var due []*folded
	for _, one := range f.byKey {
		if one.judgedBy != basis {
			due = append(due, one)
		}
	}
	if len(due) > 0 {
		f.rows = nil
	}
	return wake.Each(ctx, due, foldsAtOnce(), func(_ context.Context, one *folded) (err error) {
		standing := rowStanding{State: site.State}
		if site.Unsettled() || site.Missing > 0 || len(site.Except) > 0 {
			standing, err = standingOf(standings, one.chains)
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
func standingOf(standings charts.Standings, chains []event.Entity) (_ rowStanding, err error) {
	read := reading{}
	for _, chain := range chains {
		read[chain], err = standings.Of(chain)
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
