package drill

import (
	"lifeboat/internal/harness/drill/logbook"
	"lifeboat/internal/harness/drill/scenario"
)

// measureFreezes reports how long the other phones' writes waited to be safe while some phones were frozen.
// A busy machine begins a freeze late, and what the frozen phones wrote meanwhile waits for the thaw, so it is left out.
func (d *drill) measureFreezes(report *Report) {
	var waits logbook.Waits
	for _, step := range d.Scenario.Timeline {
		if step.Do == scenario.PhoneFrozen {
			waits = append(waits, d.site.Book.SafeWaits(step.AtS, min(step.Until(), report.EndedS), step.Phones.Has)...)
		}
	}
	report.FrozenSafeP99Ms = waits.P99Ms()
	report.FrozenSamples = len(waits)
}
