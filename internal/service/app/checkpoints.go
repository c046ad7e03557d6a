package app

import (
	"slices"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/model/clock"
)

// A Checkpoint is what a person compares with the rebuild's report.
type Checkpoint struct {
	Code string `json:"code"`
	Time int64  `json:"time"` // Unix milliseconds
}

// checkpoints gives the newest of each server, the newest first. After a rebuild, the report's is the second.
func (a *App) checkpoints() []Checkpoint {
	list := []Checkpoint{}
	a.host.Do(func(p *phone.Phone, _ clock.Now) {
		for _, issue := range slices.Backward(p.Checkpoints()) {
			list = append(list, Checkpoint{Code: issue.Checkpoint.Code(), Time: issue.Checkpoint.Time * 1000})
		}
	})
	return list
}
