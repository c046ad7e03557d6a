package charts

import (
	"crypto/sha256"
	"fmt"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/core/server/reading/report"
	"lifeboat/internal/model/event"
)

// Standings judges any chart, on any goroutine, as it was at one moment. It is for a reader of many charts, who must
// take it in the same turn as their entries: a later standing would vouch for entries that the reader does not have.
type Standings struct {
	source Source // without its history, which moves on
	site   siteSpans
	view   *ledger.View
	survey func(event.Entity) (ledger.Chart, error)
}

// Standings is cheap to take.
func (s Source) Standings() Standings {
	site := s.spans()
	view := s.History.Ledger.View()
	st := Standings{source: s, site: site, view: view, survey: view.Surveys(s.History.Stamped())}
	st.source.History = nil
	return st
}

// Of gives a chart with no entries and no fingerprint.
func (st Standings) Of(entity event.Entity) (Chart, error) {
	held, err := st.survey(entity)
	return st.source.judge(entity, st.site).chartOf(held), err
}

// Alike gives the state that every chart has, if nothing is missing or out of place anywhere. It reads no chart.
func (st Standings) Alike() (state report.State, alike bool) {
	if len(st.view.Lacks(st.site.extent.Union(st.site.known))) > 0 || len(st.view.Order().Unplaced) > 0 || st.site.formerGaps || len(st.site.awaited)+len(st.site.skipped) > 0 {
		return state, false
	}
	return st.source.judge(event.Entity{}, st.site).stateOf(nil), true
}

// Basis changes whenever the standing of a chart may, other than by a change to its own entries.
func (st Standings) Basis() event.Hash {
	s := st.source
	unnamed := st.site.extent.Minus(st.site.known)
	return sha256.Sum256(fmt.Appendln(nil,
		s.Site.State, s.Site.Best, s.HeardEnough, unnamed, st.site.writtenOffSum, st.site.formerGaps,
		st.site.awaited.Sum(), st.site.skipped, s.Guide.Covered(), s.Guide.Counted(), s.Guide.Unproved()))
}
