package drill

import (
	"math"

	"lifeboat/internal/harness/drill/stage"
)

const secondsPerDay = 86400

// Pockets is what the quiet mode cost the phones that lay idle in a pocket for the whole of a window.
type Pockets struct {
	Phones         int     `json:"phones"`
	OverS          float64 `json:"over_s"`
	AwakeShare     float64 `json:"awake_share"` // the mean
	MostAwakeShare float64 `json:"most_awake_share"`
	BytesPerDay    int64   `json:"bytes_per_day"` // the mean
}

// pockets is nil if no phone lay idle.
func (w *window) pockets() *Pockets {
	p := &Pockets{OverS: w.to - w.from}
	var awake, bytes float64
	for i, after := range w.pocketsAfter {
		if before := w.pocketsBefore[i]; after.Disturbed < w.from {
			share := awakeShare(before, after, p.OverS)
			p.Phones++
			p.MostAwakeShare = max(p.MostAwakeShare, share)
			awake += share
			bytes += float64(after.Bytes - before.Bytes)
		}
	}
	if p.Phones == 0 || p.OverS < 1 {
		return nil
	}
	p.AwakeShare = awake / float64(p.Phones)
	p.BytesPerDay = int64(bytes / float64(p.Phones) / p.OverS * secondsPerDay)
	p.OverS = math.Round(p.OverS)
	return p
}

func awakeShare(before, after stage.PocketReading, seconds float64) float64 {
	return max(0, 1-(after.Slept-before.Slept)/seconds)
}
