package referral

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/english"
)

func (h *hospital) requests() (all []string) {
	for _, task := range h.chart("P").Open.Recorded {
		if task.Kind == tasks.Lab || task.Kind == tasks.XRay {
			all = append(all, fmt.Sprint(task.Kind, task.Tests, task.Text))
		}
	}
	slices.Sort(all)
	return all
}

func TestARequestThatHasAResultAtAnySiteIsClosedAtAll(t *testing.T) {
	from, to := twoHospitals(t)
	lab := from.Write(1, "P", "task", `{"task":"lab","tests":["Crossmatch"],"text":"4 units"}`)
	xray := from.Write(1, "P", "task", `{"task":"xray","tests":["Chest X-ray"]}`)
	from.Write(1, "P", "task", `{"task":"lab","tests":["Blood gas"]}`)
	to.Now = from.Now
	to.admit(from.refer("P"))
	to.expect("on arrival", to.requests(), []string{"lab[Blood gas]", "lab[Crossmatch]4 units", "xray[Chest X-ray]"})

	from.Write(1, "P", "lab_panel", `{"results":{"Crossmatch":"done"},"request":%q}`, lab)
	wrong := from.Write(1, "P", "xray_report", `{"study":"Chest X-ray","report":"clear","request":%q}`, xray)
	later := from.refer("P")
	to.admit(later)
	to.expect("after a later file", to.requests(), []string{"lab[Blood gas]"})
	to.expect("new in the same file", to.admit(later).New, 0)
	for _, r := range to.site().Describe(to.chart("P").Timeline) {
		to.expect(english.Of(r.Text), strings.Contains(english.Of(r.Text), "cancelled"), false)
	}

	from.Write(1, "P", "correction", `{"target":%q}`, wrong)
	to.admit(from.refer("P"))
	to.expect("after a result was corrected", to.requests(), []string{"lab[Blood gas]", "xray[Chest X-ray]"})

	open := to.chart("P").Open.Recorded
	gas := open[slices.IndexFunc(open, func(task tasks.Task) bool { return task.Kind == tasks.Lab })]
	to.Write(1, "P", "lab_panel", `{"results":{"pH":"7.4"},"request":%q}`, gas.Record)
	from.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
	to.Now = from.Now.Add(time.Hour)
	from.Now = to.Now.Add(time.Hour)
	from.admit(to.refer("P"))
	from.expect("back at the first", from.requests(), []string{"xray[Chest X-ray]"})
}

func TestAFileFromBeforeAResultDoesNotOpenItsRequestAgain(t *testing.T) {
	from, to := twoHospitals(t)
	lab := from.Write(1, "P", "task", `{"task":"lab","tests":["Crossmatch"]}`)
	to.Now = from.Now
	to.admit(from.refer("P"))
	from.Write(1, "P", "lab_panel", `{"results":{"Crossmatch":"done"},"request":%q}`, lab)
	from.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
	to.Now = from.Now.Add(time.Hour)
	from.Now = to.Now.Add(time.Hour)
	from.admit(to.refer("P"))
	from.expect("back at the site that answered it", from.requests(), []string(nil))
}

func TestAnOfferKeepsAFHIROrdersRemark(t *testing.T) {
	from, to := twoHospitals(t)
	from.Write(1, "P", "drug_order", `{"resourceType":"MedicationRequest","medicationCodeableConcept":{"text":"labetalol"},"dosageInstruction":[{%s}]}`,
		`"text":"100 mg bd, hold if SBP < 100","timing":{"repeat":{"period":12,"periodUnit":"h"}},"doseAndRate":[{"doseQuantity":{"value":100,"unit":"mg"}}]`)
	to.Now = from.Now
	offers := strings.Join(english.Each(to.admit(from.refer("P")).Offers), "; ")
	to.expect(offers, strings.Contains(offers, "hold if SBP < 100"), true)
}

// Each step is a letter: the first site enters a result (r), strikes it (x), undoes that (u), discharges the patient (d) or sends
// them on (s). The second strikes its copy (y), sends the patient back (b), or sends them to a third (t).
func TestARequestWhoseResultIsStruckStaysOpen(t *testing.T) {
	for steps, want := range map[string]string{
		"rsxb": "open closed closed", "rsxsb": "open open closed", "srsxb": "open closed closed", "srsxsb": "open open closed",
		"srsbxsb": "open open closed", "srsxsrsbxsb": "open open closed", "srsxstt": "open open open", "rsxstt": "open open open",
		"srsy": "closed open closed", "srsys": "closed open closed", "srsytt": "closed open open", "srsxdsb": "open open closed",
		"srsbt": "closed closed closed", "srsxsrsbt": "closed closed closed", "rsxsus": "closed closed closed",
	} {
		t.Run(steps, func(t *testing.T) {
			first, second, third := newHospital(t, "Ridgeback"), newHospital(t, "Harbour"), newHospital(t, "Summit")
			first.Write(1, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A"}`)
			request := first.Write(1, "P", "task", `{"task":"lab","tests":["Crossmatch"]}`)
			send := func(from, to *hospital) {
				file := from.refer("P")
				to.Now = from.Now.Add(time.Minute)
				to.admit(file)
				first.Now, second.Now, third.Now = to.Now.Add(time.Minute), to.Now.Add(time.Minute), to.Now.Add(time.Minute)
			}
			var result, strike event.ID
			for _, step := range steps {
				switch step {
				case 'r':
					result = first.Write(1, "P", "lab_panel", `{"results":{"Crossmatch":"4 units"},"request":%q}`, request)
				case 'x':
					strike = first.Write(1, "P", "correction", `{"target":%q}`, result)
				case 'u':
					first.Write(1, "P", "correction", `{"target":%q}`, strike)
				case 'd':
					first.Write(1, "P", "discharge", `{"outcome":"transferred"}`)
				case 'y':
					second.Write(1, "P", "correction", `{"target":%q}`, record.History(second.chart("P").Timeline).Of(record.KindLabs).Last().ID)
				case 's':
					send(first, second)
				case 'b':
					send(second, first)
				case 't':
					send(second, third)
				}
			}
			var got []string
			for _, h := range []*hospital{first, second, third} {
				got = append(got, map[int]string{0: "closed", 1: "open"}[len(h.requests())])
			}
			first.expect("the request at each site", strings.Join(got, " "), want)
		})
	}
}

func TestARequestWhoseResultIsSplitOffIsOpenAtBothSites(t *testing.T) {
	for _, sentFirst := range []bool{false, true} {
		from, to := newHospital(t, "Ridgeback"), newHospital(t, "Harbour")
		from.Write(1, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A"}`)
		from.Write(1, "Q", "register", `{"name":"Sara Ali","admit":true,"ward":"A"}`)
		request := from.Write(1, "P", "task", `{"task":"lab","tests":["Crossmatch"]}`)
		send := func() {
			to.Now = from.Now
			to.admit(from.refer("P"))
			from.Now = to.Now
		}
		if sentFirst {
			send()
		}
		result := from.Write(1, "P", "lab_panel", `{"results":{"Crossmatch":"4 units"},"request":%q}`, request)
		send()
		from.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, result)
		from.expect("at the sender", from.requests(), []string{"lab[Crossmatch]"})
		send()
		to.expect("at the receiver", to.requests(), []string{"lab[Crossmatch]"})
		to.expect("its copy of the result is raised", slices.Contains(to.alerts("P"), record.AlertReferral), true)
	}
}

func TestARequestStaysOpenIfTheReceiverSplitsOffItsCopyOfTheResult(t *testing.T) {
	from, to := newHospital(t, "Ridgeback"), newHospital(t, "Harbour")
	from.Write(1, "P", "register", `{"name":"Omar Haddad","admit":true,"ward":"A"}`)
	request := from.Write(1, "P", "task", `{"task":"lab","tests":["Crossmatch"]}`)
	to.Now = from.Now
	to.admit(from.refer("P"))
	from.Write(1, "P", "lab_panel", `{"results":{"Crossmatch":"4 units"},"request":%q}`, request)
	to.admit(from.refer("P"))
	to.Write(1, "Q", "register", `{"name":"Sara Ali","admit":true,"ward":"A"}`)
	to.Write(1, "P Q", "split", `{"into":"Q","records":[%q]}`, record.History(to.chart("P").Timeline).Of(record.KindLabs).Last().ID)
	to.expect("after the split", to.requests(), []string{"lab[Crossmatch]"})
	from.Now = to.Now
	to.admit(from.refer("P"))
	to.expect("after a later file", to.requests(), []string{"lab[Crossmatch]"})
}
