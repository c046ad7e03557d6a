package news

import (
	"maps"
	"slices"

	"lifeboat/internal/format/census"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// groupRecords is the most records of care in a group of several charts. A phone that lacks one is sent them all.
const groupRecords = 6

// An outliner has what each chart has at some positions.
type outliner map[event.Entity]*chartSum

type chartSum struct {
	numbers event.Spans
	records int    // of care
	sum     uint64 // of their marks
}

func (o outliner) of(entity event.Entity) *chartSum {
	if o[entity] == nil {
		o[entity] = &chartSum{}
	}
	return o[entity]
}

// outlineOf speaks only of the charts on a list. With CareOnly it has no sums, and only the named charts if there are any.
func outlineOf(parts []*part, detail wire.Detail, named []event.Entity, list *census.List) (outline wire.Outline) {
	charts := outliner{}
	for _, p := range parts {
		for entity, some := range p.charts {
			if _, listed := list.IndexOf(entity); !listed || detail == wire.CareOnly && len(named) > 0 && !slices.Contains(named, entity) {
				continue
			}
			all := charts.of(entity)
			all.numbers = all.numbers.Union(some.numbers)
			if detail == wire.OutlineOnly {
				all.records, all.sum = all.records+some.records, all.sum+some.sum
			}
		}
		if detail == wire.OutlineOnly {
			outline.Writes = outline.Writes.Union(p.writes)
		}
	}
	outline.Groups = charts.groups()
	return outline
}

// groups has the charts with no care first, and then the others in the list's order.
func (o outliner) groups() []wire.OutlineGroup {
	groups := []wire.OutlineGroup{{}}
	room := 0
	for _, entity := range slices.SortedFunc(maps.Keys(o), census.CompareEntities) {
		chart, group := o[entity], 0
		if chart.records > 0 {
			if chart.records > room {
				groups, room = append(groups, wire.OutlineGroup{}), groupRecords
			}
			group, room = len(groups)-1, room-chart.records
		}
		groups[group].Charts = append(groups[group].Charts, wire.ChartOutline{Entity: entity, Numbers: chart.numbers})
		groups[group].Care += chart.sum
	}
	return groups
}
