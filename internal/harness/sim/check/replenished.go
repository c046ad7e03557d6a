package check

import "lifeboat/internal/model/event"

// Replenished checks that each safe write of a server's history would outlive any two of the disks. Unlike the check made at
// every moment, it takes no fault as an excuse: the server has had time to make the copies again.
func (r *Record) Replenished(history []event.Entry, disks []*Disk) error {
	for i := range history {
		w := r.writes[history[i].ID]
		if w == nil || w.state != event.Safe || history[i].Body == nil {
			continue
		}
		if !r.outlives(w, disks, event.SafeCopies-1) {
			return finding(ErrLost, "%s is on the server, and still on only %d phones, with too few symbols", w, len(plainHolders(w, disks)))
		}
	}
	return nil
}
