package app

import "testing"

func TestWithNoServerOnlyBloodThatWasNeverReceivedIsAHazard(t *testing.T) {
	for label, hazards := range map[string]int{"WBB-014-RC": 0, "WBB-078-RC": 1} {
		withCrew(t, func(t *testing.T, c *crew) {
			if hazards == 0 { // the phone never hears of this bag
				c.whileShut(func() {
					c.write(unit(label), "blood_receive", `{"group":"O-","product":"red_cells"}`)
					c.write(unit(label), "blood_discard", `{}`)
				})
			}
			c.outOfReach(func(a offline) {
				a.write("P-1", "transfusion", `"also":[{"type":"blood_unit","key":"`+label+`"}],"body":{}`)
				if got := ask[[]Row](a, "board", "null")[0].Hazards; len(got) != hazards {
					t.Errorf("%s gives the hazards %v", label, got)
				}
			})
		})
	}
}
