package control

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/storage/folder"
)

func TestTheTimeOfARaidIsReadInTheSitesZoneAndIsNeverToCome(t *testing.T) {
	now := time.Date(2027, 3, 2, 1, 0, 0, 0, time.FixedZone("EAT", 3*3600))
	for text, want := range map[string]string{
		"00:30":                "2027-03-01T21:30:00Z",
		"23:30":                "2027-03-01T20:30:00Z",
		"9:05":                 "2027-03-01T06:05:00Z",
		"2027-03-01 14:30":     "2027-03-01T11:30:00Z",
		"2027-03-01T14:30:07":  "2027-03-01T11:30:07Z",
		"2027-03-01T14:30:00Z": "2027-03-01T14:30:00Z",
		"2027-03-02 14:30":     "still to come",
		"01/03/2027 14:30":     "not a time",
		"":                     "not a time",
	} {
		at, err := ReadPastTime(text, now)
		got := at.UTC().Format(time.RFC3339)
		if err != nil {
			got = err.Error()
		}
		if !strings.Contains(got, want) {
			t.Errorf("%q gives %s", text, got)
		}
	}
}

func TestAChoiceRepeatsAFinishedRecoveryUnlessItIsOfALaterRaid(t *testing.T) {
	seized := time.Date(2027, 3, 1, 14, 30, 0, 0, time.FixedZone("EAT", 3*3600))
	loss := folder.SiteLoss{Stage: folder.Recovered, Seized: seized, Chosen: seized.Add(time.Hour), At: "14:30", Survivors: []event.PhoneID{1, 2}}
	for _, c := range []struct {
		at, phones       string
		repeats, refused bool
	}{
		{at: "14:30", phones: "bea amal", repeats: true}, // as a time, that is of the next day
		{at: "2027-03-01 15:00", phones: "amal bea gus", repeats: true},
		{at: "2027-03-01 14:30", phones: "amal", refused: true},
		{at: "14:30", phones: "amal"},
		{at: "2027-03-02 14:30", phones: "amal bea"},
	} {
		repeats, err := LossStep{At: c.at, Phones: strings.Fields(c.phones)}.Repeats(loss, seized.Add(25*time.Hour).UTC())
		if repeats != c.repeats || (err != nil) != c.refused {
			t.Errorf("%+v gives %t and %v", c, repeats, err)
		}
	}
	if left := loss.Begun(false).BeforeChoosing(); !reflect.DeepEqual(left, loss) {
		t.Errorf("a second recovery that is cancelled leaves %+v", left)
	}
}

func TestARepeatedChoiceIsRefusedIfItLeavesOutASurvivor(t *testing.T) {
	state := SiteLoss{Phones: []LossDevice{{Name: "amal", Safe: true}, {Name: "bea", Safe: true}, {Name: "gus"}}}
	for phones, refused := range map[string]bool{"bea amal": false, "amal bea gus": false, "amal gus": true} {
		if err := (LossStep{Phones: strings.Fields(phones)}).KeepsSurvivors(state); (err != nil) != refused {
			t.Errorf("%s gives %v", phones, err)
		}
	}
}

func TestARepeatedChoiceIsRefusedIfItLeavesOutAKeptServer(t *testing.T) {
	state := SiteLoss{Servers: []LossDevice{{Name: "hq (0123abcd)", Safe: true}, {Name: "spare (89abcdef)"}}}
	for servers, refused := range map[string]bool{"hq": false, "0123ABCD99": false, "89abcdef": true, "": true} {
		if err := (LossStep{Servers: append([]string{}, strings.Fields(servers)...)}).KeepsSurvivors(state); (err != nil) != refused {
			t.Errorf("%q gives %v", servers, err)
		}
	}
}
