package export

import (
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// A survey is what must be known of the whole history before its first resource can be written.
type survey struct {
	*chains                  // of surveyedKinds
	entities  []event.Entity // patients and units, in order of first mention
	amended   clinic.Amendments
	clocks    *clinic.Clocks
	orders    orders
	orderOf   map[event.ID]event.ID     // for the doses that count against an order which they do not name
	treated   map[string]bool           // the patients who have orders
	now       int64                     // by which a unit has expired, or not
	summaries map[string]clinic.Summary // that were folded with another key's, and are yet to be written
}

var surveyedKinds = []string{
	clinic.KindRegister, clinic.KindMerge, clinic.KindSplit, clinic.KindMove, clinic.KindDischarge, clinic.KindCorrection, clinic.KindTransfusion,
	clinic.KindBloodReceive, clinic.KindBloodHandover, clinic.KindBloodReturn, clinic.KindBloodDiscard,
}

func takeSurvey(src Source) (*survey, error) {
	s := &survey{chains: newChains(), now: time.Now().UnixMilli(), summaries: map[string]clinic.Summary{}, clocks: clinic.NewClocks(), orders: orders{}, orderOf: map[event.ID]event.ID{}, treated: map[string]bool{}}
	s.zone, _ = time.LoadLocation(src.Zone()) // which leaves UTC for a name that this build does not know
	met := map[event.Entity]bool{}
	err := visitAll(src, func(e *event.Entry) {
		for _, entity := range e.Entities {
			entity.Type = clinic.TypeOf(entity)
			if (entity.Type == clinic.PatientType || entity.Type == clinic.UnitType) && !met[entity] {
				s.entities, met[entity] = append(s.entities, entity), true
			}
		}
		s.keep(e, surveyedKinds)
		s.noteOrder(e)
		s.clocks.Add(e)
	})
	if err == nil {
		s.amended, err = s.amendments()
	}
	if err == nil {
		err = s.foldOrders(src)
	}
	return s, err
}
