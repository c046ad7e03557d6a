package blood

import (
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/phrase"
)

// repeated weighs a transfusion against the patient's last of the same unit. It is the same blood if it adds a reaction, or
// if its author did not know of that one. Otherwise it may be a second part of the bag, as a child is given.
// So may another volume at a later time, even with a reaction.
func (v review) repeated(r *record.Record, u *Unit) {
	earlier := v.counted[u.Key]
	v.counted[u.Key] = r
	if earlier == nil {
		return
	}
	otherVolume := r.Field("volume_ml") != "" && r.Field("volume_ml") != earlier.Field("volume_ml")
	mayBeAPart := otherVolume && r.At()-earlier.At() > record.OnTime.Milliseconds()
	reaction, unaware := r.Field("reaction") != "" && !mayBeAPart, v.knowledge.Unaware(r, earlier)
	headline := phrase.Say("alert.unitCountsTwice")
	if reaction || unaware {
		headline = phrase.Say("alert.unitCountsOnce")
		if r.Field("volume_ml") == "" {
			r.Restated, v.counted[u.Key] = true, earlier
		} else {
			earlier.Restated = true
		}
	}
	if !reaction && r.Field("volume_ml") != "" && earlier.Field("volume_ml") != "" {
		v.in.Raise(record.AlertRepeat, headline, record.History{earlier, r}, Describe)
	}
}
