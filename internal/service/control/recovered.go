package control

import (
	"encoding/json"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/folder"
)

// A finished recovery goes on the roster too, so that its line revokes nothing when it is run again on another machine. The kit
// signs it, or a stolen server could pass its own raid off as one that has been dealt with.

const forRecovery trust.Purpose = "lifeboat 1 recovery\n"

// A signedRecovery is the value of roster.SettingRecovered.
type signedRecovery struct {
	Recovery  []byte // a recovery, in JSON
	Signature []byte
}

// A recovery is the part of a folder.SiteLoss that the roster does not show.
type recovery struct {
	Seized, Chosen time.Time
	At             string
}

func recordRecovery(s *server.Server, root trust.Secret, loss folder.SiteLoss) error {
	text, err := json.Marshal(recovery{Seized: loss.Seized, Chosen: loss.Chosen, At: loss.At})
	if err != nil {
		return err
	}
	signature := root.Sign(forRecovery, text)
	value, err := json.Marshal(signedRecovery{Recovery: text, Signature: signature[:]})
	if err != nil || string(value) == s.Roster().Setting(roster.SettingRecovered) {
		return err
	}
	return s.Set(roster.SettingRecovered, string(value))
}

// recordedRecovery is the last that was finished under a kit. It is zero if there is none.
func recordedRecovery(s *server.Server, kit trust.Key) folder.SiteLoss {
	var signed signedRecovery
	var r recovery
	if json.Unmarshal([]byte(s.Roster().Setting(roster.SettingRecovered)), &signed) != nil || len(signed.Signature) != len(trust.Signature{}) ||
		!kit.Signed(forRecovery, signed.Recovery, trust.Signature(signed.Signature)) || json.Unmarshal(signed.Recovery, &r) != nil {
		return folder.SiteLoss{}
	}
	loss := folder.SiteLoss{Stage: folder.Recovered, Seized: r.Seized, Chosen: r.Chosen, At: r.At}
	for _, m := range unrevokedPhones(s) {
		if m.Joined <= r.Chosen.UnixMilli() {
			loss.Survivors = append(loss.Survivors, m.Phone)
		}
	}
	return loss
}

// finishedElsewhere reports whether a choice that has been made only repeats another machine's recovery. That can come to light
// late, if the first phone to call had not heard of it. A choice that has revoked one of its survivors is of another raid.
func finishedElsewhere(s *server.Server, kit trust.Key, chosen folder.SiteLoss) bool {
	recorded := recordedRecovery(s, kit)
	revokedHere := func(m roster.Member) bool {
		by, _ := s.Roster().ServerOf(m.RevokedIn)
		return m.Seized == chosen.Seized.UnixMilli() && by == s.Key()
	}
	repeats := covers(recorded, chosen.Seized) || recorded.Stage == folder.Recovered && recorded.At == chosen.At
	return repeats && !slices.ContainsFunc(s.Roster().Members(), revokedHere)
}
