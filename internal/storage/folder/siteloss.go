package folder

import (
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/durable"
)

const siteLossFile = "site-lost"

// A LossStage is how far a server has come in taking the place of a lost site.
type LossStage string

// The stages, in order.
const (
	NotLost   LossStage = ""
	Choosing  LossStage = "choosing"  // every device waits until the operator has named the survivors
	Gathering LossStage = "gathering" // the other phones are revoked, and the survivors hand over what they have
	Recovered LossStage = "done"      // the other servers are revoked too
)

// A SiteLoss is what a folder remembers of that, so that a restart neither lets a thief in nor undoes it.
type SiteLoss struct {
	Stage LossStage `json:"stage"`
	// WasMirror is set if the server was running as one. Its start at boot still says so, and is overruled.
	WasMirror bool `json:"was_mirror,omitempty"`

	// These are set once the operator has chosen.
	Seized    time.Time       `json:"seized,omitzero"`
	Chosen    time.Time       `json:"chosen,omitzero"`
	Survivors []event.PhoneID `json:"survivors,omitempty"`
	Kept      []trust.Key     `json:"kept,omitempty"` // the other servers that were not lost
	// At is the time as the operator gave it. The survivors' names are not kept, since this file is not encrypted.
	At string `json:"at,omitempty"`

	// Earlier is a finished recovery, while the survivors of another raid are being chosen.
	Earlier *SiteLoss `json:"earlier,omitempty"`
}

// Begun is the first stage after this one. It is told whether the server is running as a mirror.
func (l SiteLoss) Begun(asMirror bool) SiteLoss {
	begun := SiteLoss{Stage: Choosing, WasMirror: l.WasMirror || asMirror}
	if l.Stage == Recovered {
		begun.Earlier = &l
	}
	return begun
}

// BeforeChoosing is what a cancellation leaves.
func (l SiteLoss) BeforeChoosing() SiteLoss {
	switch {
	case l.Stage != Choosing:
		return l
	case l.Earlier != nil:
		return *l.Earlier
	}
	return SiteLoss{}
}

// Unfinished reports whether a lost server may still be taken for one of the site's.
func (l SiteLoss) Unfinished() bool { return l.Stage == Choosing || l.Stage == Gathering }

// SaveSiteLoss replaces what a folder remembers.
func SaveSiteLoss(dir string, loss SiteLoss) error {
	text, err := json.Marshal(loss)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, siteLossFile), text)
}

// LoadSiteLoss gives the zero value for a folder that has never taken a lost site's place. Damage counts as a recovery that
// is over, since it must not stop a server that has been at work for months.
func LoadSiteLoss(dir string) (loss SiteLoss) {
	text, err := os.ReadFile(filepath.Join(dir, siteLossFile))
	if !errors.Is(err, fs.ErrNotExist) && json.Unmarshal(text, &loss) != nil {
		return SiteLoss{Stage: Recovered, WasMirror: true}
	}
	return loss
}
