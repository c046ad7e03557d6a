package judge

import (
	"slices"
	"testing"

	"lifeboat/check/record"
)

func TestAReturningServerThatDelaysCareIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		copied, shown int64 // of a dose at 1 s
		broken        []Claim
	}{
		"sound":       {2_900, 3_900, nil},
		"copied late": {3_100, 3_900, []Claim{stillProtected}},
		"seen late":   {2_900, 4_400, []Claim{stillSeen}},
		"never seen":  {2_900, 60_000, []Claim{stillSeen}},
	} {
		records := []record.Record{
			{At: 1_000, Who: "a", Sent: &record.Sent{Ref: "dose", Author: "a", Entities: []string{"patient/1"}}},
			{At: 1_000, Told: &record.Told{Ref: "dose", ID: "a-boot-1", State: record.Local}},
			{At: c.copied, Told: &record.Told{Ref: "dose", ID: "a-boot-1", State: record.Copied}},
		}
		for at := int64(3_200); at < 10_000; at += 200 {
			screen := &record.Screen{Entity: "patient/1"}
			if at >= c.shown {
				screen.IDs = []string{"a-boot-1"}
			}
			records = append(records, record.Record{At: at, Who: "b", Screen: screen})
		}
		v := Judge(append(records, record.Record{At: 10_000, Calm: &record.Calm{Length: 10_000, Returning: true}}))
		if broken := slices.DeleteFunc(v.Broken(), func(claim Claim) bool { return claim.Promise != 13 }); !slices.Equal(broken, c.broken) {
			t.Errorf("%s: broken %v, want %v", name, broken, c.broken)
		}
	}
}
