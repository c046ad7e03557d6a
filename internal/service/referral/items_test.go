package referral

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/clinic/record"
)

// items gives each, and whether it is open.
func (h *hospital) items() (all []string) {
	for _, item := range record.History(h.chart("P").Timeline).Items() {
		all = append(all, fmt.Sprint(item.Field("text", "device"), " ", item.Closer == nil))
	}
	return all
}

func (h *hospital) takesOut(device string) {
	for _, item := range record.History(h.chart("P").Timeline).Items() {
		if item.Field("device") == device {
			h.Write(1, "P", "device", `{"device":%q,"closes":%q}`, device, item.Identity())
		}
	}
}

func TestProblemsAndDevicesGoFromSiteToSiteAndCanBeEndedAtAny(t *testing.T) {
	from, to := twoHospitals(t)
	from.Write(1, "P", "problem", `{"text":"haemothorax"}`)
	for _, device := range []string{"cannula", "chest_drain", "fixator"} {
		from.Write(1, "P", "device", `{"device":%q}`, device)
	}
	from.takesOut("cannula")
	to.Now = from.Now

	first := from.refer("P")
	to.expect("any among the Current, which 0.8.0 would refuse", slices.ContainsFunc(first.Current, Line.isOfList), false)
	plan := to.plan(first)
	to.carryOut(plan, 1)
	to.carryOut(plan, 2) // two phones with no server
	to.expect("on arrival", to.items(), []string{"haemothorax true", "cannula false", "chest_drain true", "fixator true"})
	to.expect("new in the same file", to.admit(first).New, 0)

	from.takesOut("fixator") // typed up after the patient had left
	to.takesOut("chest_drain")
	to.Write(1, "P", "device", `{"device":"central_line"}`)
	to.admit(from.refer("P"))
	want := []string{"haemothorax true", "cannula false", "chest_drain false", "fixator false", "central_line true"}
	to.expect("after a later file", to.items(), want)

	third := newHospital(t, "City")
	from.Now, third.Now = to.Now, to.Now
	third.admit(to.refer("P"))
	third.expect("at a third site", third.items(), want)
	from.admit(to.refer("P"))
	from.expect("back at the first, in a new stay", from.items(), want)

	from.takesOut("central_line")
	to.admit(from.refer("P"))
	to.expect("where that one went in", to.items()[4], "central_line false")
}
