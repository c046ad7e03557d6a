package referral

import (
	"strings"
	"testing"

	"lifeboat/internal/clinic"
	"lifeboat/internal/service/english"
)

func TestAUnitThatIsRecordedTwiceIsMarkedAtEachSite(t *testing.T) {
	r, _ := newRegion(t)
	r.write(r.a, "P G1", "transfusion", `{"volume_ml":300}`)
	r.write(r.a, "P G1", "transfusion", `{"volume_ml":100,"reaction":"fever"}`)
	for _, way := range [][2]*hospital{{r.a, r.b}, {r.b, r.c}} {
		to := way[1]
		var marked []bool
		for _, line := range to.chart(r.send(way[0], "P", to)).Timeline {
			if line.Field("kind") == "transfusion" {
				marked = append(marked, strings.Contains(english.Of(clinic.Describe(line)), "counted once"))
			}
		}
		to.expect("marked", marked, "[true false]")
	}
}
