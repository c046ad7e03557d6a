package sim

import (
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/harness/sim/check"
)

// This file makes the demands of promise 14. It destroys nothing, so one story tries every raid.

func init() {
	siteSteps["writes_spread"] = (*World).writesSpread
}

// writesSpread waits two sync periods. Every earlier write must then outlive the servers and the hubs, which the line selects,
// together with all other wards, all other shifts, or two thirds of the phones. Its option is shifts=PHONES/PHONES.
// Phones that are out of reach have had no chance to take a copy, and so are taken as raided too.
func (w *World) writesSpread(l line) {
	made := w.now
	w.wait(2 * w.syncPeriod)
	hubs := w.selected(l.subject)
	others := slices.DeleteFunc(w.living(), func(d *device) bool { return slices.Contains(hubs, d) || d.asleep+d.offline > 0 })

	spared := map[string][]*check.Disk{}
	var all []*check.Disk
	for _, d := range others {
		member, _ := d.app.engine.Roster().Member(d.id)
		all = append(all, d.disk.truth)
		spared[member.Ward] = append(spared[member.Ward], d.disk.truth)
		for shift := range strings.FieldsFuncSeq(l.options["shifts"], func(r rune) bool { return r == '/' }) {
			if name := "the shift " + shift; d.chosenBy(shift) {
				spared[name] = append(spared[name], d.disk.truth)
			}
		}
	}
	for _, raid := range slices.Sorted(maps.Keys(spared)) {
		w.record.Fail(w.record.Outlives(raid, spared[raid], made))
	}
	w.record.Fail(w.record.OutlivesMost(all, made))
}
