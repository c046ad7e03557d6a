package lines

import "lifeboat/internal/model/event"

// damaged is a line's last state if its write was lost from the outbox. It is not "refused", which says that nobody has the write.
const damaged event.State = "damaged"

const damagedAdvice = "this phone's disk has damaged the write, so it cannot be sent; write it again unless the chart has it"

func (d *Desk) reportDamaged(ids []event.ID) {
	for _, id := range ids {
		for _, number := range d.lines[id] {
			d.print(report{Line: number, ID: id, State: damaged, Reason: damagedAdvice})
		}
		delete(d.lines, id)
	}
}
