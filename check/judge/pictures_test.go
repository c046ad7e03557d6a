package judge

import (
	"slices"
	"testing"

	"lifeboat/check/record"
)

func TestAPictureThatIsLostOrDelaysARecordIsCaught(t *testing.T) {
	for name, c := range map[string]struct {
		noteStamped int64 // the picture is at 5 s
		digest      string
		broken      []Claim
	}{
		"sound":   {2_000, "picture", nil},
		"delayed": {5_001, "picture", []Claim{delaysNoRecord}},
		"altered": {2_000, "other", []Claim{picturesOutliveRaid}},
		"lost":    {2_000, "", []Claim{picturesOutliveRaid}},
	} {
		raid := &record.View{Source: record.Raid}
		if c.digest != "" {
			add(raid, record.Line{ID: "a-boot-1", Position: position(1), Author: "a", Digest: c.digest})
		}
		var records []record.Record
		for _, w := range []struct{ id, kind string }{{"a-boot-1", record.Picture}, {"a-boot-2", "note"}} {
			records = append(records,
				record.Record{At: 1_000, Who: "a", Sent: &record.Sent{Ref: w.kind, Author: "a", Kind: w.kind, Entities: []string{"patient/1"}, Digest: w.kind}},
				record.Record{At: 1_000, Told: &record.Told{Ref: w.kind, ID: w.id, State: record.Local}})
		}
		records = append(records,
			record.Record{At: c.noteStamped, Told: &record.Told{Ref: "note", ID: "a-boot-2", State: record.Stamped, Position: position(2)}},
			record.Record{At: 5_000, Told: &record.Told{Ref: record.Picture, ID: "a-boot-1", State: record.Safe, Position: position(1)}},
			record.Record{At: 9_000, View: raid})
		v := Judge(records)
		broken := slices.DeleteFunc(v.Broken(), func(claim Claim) bool { return claim.Promise != 15 })
		if !slices.Equal(broken, c.broken) || v.Claims[delaysNoRecord] == nil || v.Claims[picturesOutliveRaid] == nil {
			t.Errorf("%s: broken %v, want %v", name, broken, c.broken)
		}
	}
}
