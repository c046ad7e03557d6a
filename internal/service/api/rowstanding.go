package api

import (
	"cmp"
	"context"
	"encoding/json"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/reading/charts"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

// A rowStanding is how far one row of a list can be relied on: as a read of its chart would say, and not as the site.
type rowStanding struct {
	State   server.State `json:"state"`
	Missing int          `json:"missing"`  // entries that are known to be this chart's
	MayLack bool         `json:"may_lack"` // others could be, or await review, or a patient's units of blood may lack some
}

const (
	mostJudged   = 20_000 // rows whose standings are remembered
	judgesAtOnce = 2
)

// A judgement names all that a row's standing rests on.
type judgement struct {
	edition uint64
	basis   event.Hash
}

// judgeRows reads a list through, so that damage is found before any of it is sent, and gives the standing of each row
// by its number. That takes a read of the row's chart only while the site lacks something, and then only when the row
// or what the site lacks has changed.
func (a *api) judgeRows(ctx context.Context, list cases.List) (func(row int) rowStanding, error) {
	all, alike := standingOfEveryRow(list)
	var standings []*rowStanding
	var inReview []bool
	basis := list.Standings.Basis()
	judging, ctx := errgroup.WithContext(ctx)
	judging.SetLimit(judgesAtOnce)
	err := list.Each(func(row *cases.Row) error {
		if inReview = append(inReview, list.InReview.Unnamed || row.InReview); alike {
			standings = append(standings, &all)
			return ctx.Err()
		}
		key := judgement{row.Edition, basis}
		standing, known := a.judged.Get(key)
		standings = append(standings, &standing)
		if !known {
			judging.Go(func() (err error) {
				if standing, err = standingOf(list.Standings, row.Chains); err == nil {
					a.judged.Add(key, standing)
				}
				return err
			})
		}
		return ctx.Err()
	})
	return func(row int) rowStanding {
		standing := *standings[row]
		standing.MayLack = standing.MayLack || inReview[row]
		return standing
	}, cmp.Or(judging.Wait(), err)
}

func standingOfEveryRow(list cases.List) (_ rowStanding, alike bool) {
	site := list.Standing
	switch {
	case list.RowsStale || list.Early:
		return rowStanding{State: server.Rebuilding, MayLack: true}, true
	case !site.Unsettled() && site.Missing == 0 && len(site.Except) == 0:
		return rowStanding{State: site.State}, true
	}
	state, alike := list.Standings.Alike()
	return rowStanding{State: state}, alike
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
	return rowStanding{State: st.State, Missing: st.Missing, MayLack: mayLack || len(read.lackingBags()) > 0 && record.TypeOf(chains[0]) == record.PatientType}, nil
}

// appendTo adds the standing to a row's JSON object.
func (st rowStanding) appendTo(object []byte) []byte {
	text, _ := json.Marshal(st) // it has only strings, numbers and booleans
	object = append(object[:len(object)-len("}")], `,"standing":`...)
	return append(append(object, text...), '}')
}
