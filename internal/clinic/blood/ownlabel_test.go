package blood_test

import (
	"testing"
	"time"

	"lifeboat/internal/clinic/blood"
)

func TestASitesOwnNumberFindsItsProducts(t *testing.T) {
	for _, c := range []struct {
		asked, label string
		found        bool
	}{
		{"WBB-015", "WBB-015-RC", true}, {"wbb 015", "WBB-015-RC", true}, {"WBB-015-PL", "WBB-015-RC", true}, {"WBB-015-RC", "WBB-015", true},
		{"WBB-015", "WBB015RC", true}, {"WBB-015", "WBB-015-E0336V00", true}, {"WBB-015-E0336V00", "WBB-015-RC2", true},
		{"WBB-015", "WBB-015-FP24", true}, {"WBB-1", "WBB-1-RC2", true}, {"2027-015", "2027-015-RC", true}, {"WBB-٠١٥", "WBB-015-RC", true},
		{"WBB-01", "WBB-015-RC", false}, {"WBB-015", "WBB-0150", false}, {"S1-D015", "S1-D016", false}, {"2027-015", "2027-016", false},
		{"2027-5", "2027-6-RC", false}, {"WBB", "WBB-015-RC", false}, {"U1", "U2", false}, {"S1-D1", "S1-D2", false},
	} {
		if blood.IsProductOf(c.label, blood.LocalDonation(c.asked)) != c.found {
			t.Errorf("whether %s finds %s should be %v", c.asked, c.label, c.found)
		}
	}
}

func TestAUnitIsFitUntilItsFirstCaution(t *testing.T) {
	const hour = int64(time.Hour / time.Millisecond)
	for _, u := range []blood.Unit{
		{Fate: blood.FateInStock}, {Fate: blood.FateInStock, Expires: 12 * hour}, {Fate: blood.FateInStock, LongestOut: hour},
		{Fate: blood.FateOut, OutSince: 10 * hour}, {Fate: blood.FateOut, OutSince: 10 * hour, Expires: 12 * hour},
		{Fate: blood.FateOut, OutSince: 10 * hour, Expires: 20 * hour}, {Fate: blood.FateDiscarded}, {Fate: blood.FateInStock, UnreadExpires: "soon"},
	} {
		for now := 10 * hour; now < 24*hour; now += hour / 2 {
			if fit := now <= u.FitUntil(); fit != (len(u.Cautions(now)) == 0) {
				t.Fatalf("%+v is fit until %d, and at %d has the cautions %v", u, u.FitUntil(), now, u.Cautions(now))
			}
		}
	}
}
