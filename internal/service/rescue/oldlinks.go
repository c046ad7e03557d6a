package rescue

import "lifeboat/internal/model/event"

// Exports up to 0.6.0 did not link a phone's boots. But they list a record ahead of its position only where a link showed
// that it came before the next line, of the same phone. That link is worked out again here, with no clock.

// oldLinks is told of a file's lines, in order.
type oldLinks struct {
	last    event.ID
	lastAt  event.Position
	otherAt event.Position // of the latest line that another phone wrote
}

// late gives the line before this one, if that was stamped late and this one starts a later boot of its phone.
func (o *oldLinks) late(line *Line) (_ event.ID, is bool) {
	restarted := line.ID.Phone == o.last.Phone && line.ID.Boot != o.last.Boot && line.ID.Counter == 1
	resumes := o.otherAt.Before(line.Position) // as it does not where two files have been joined
	return o.last, restarted && resumes && line.Position.Before(o.lastAt)
}

func (o *oldLinks) pass(line *Line) {
	if line.ID.Phone != o.last.Phone {
		o.otherAt = o.lastAt
	}
	o.last, o.lastAt = line.ID, line.Position
}
