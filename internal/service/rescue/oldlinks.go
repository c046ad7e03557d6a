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

// A lineOrder works out the notes that exports up to 0.8.0 left out, from the order in which they list their lines.
type lineOrder struct {
	links  oldLinks
	latest []listed // the last lines, as far back as their places rise
}

type listed struct {
	id    event.ID
	place event.Place
}

// pass gives a line with a note of the late records that it follows, where its own words would not show that. A record that
// those releases accepted from review was listed at its void position, and took back the resent writes before it.
func (o *lineOrder) pass(line Line, hasLinks bool) Line {
	const mostLate = 1024
	from := len(o.latest)
	for from > 0 && o.latest[from-1].place.Compare(line.place) > 0 {
		from--
	}
	var late []event.ID
	if accepted := line.place.Position != line.Position && line.place.Ahead == 0; accepted && !line.misplaced {
		for _, before := range o.latest[from:] {
			late = append(late, before.id)
		}
	} else if id, is := o.links.late(&line); is && !hasLinks && !line.misplaced {
		late = []event.ID{id}
	}
	if len(late) > 0 && line.orderNotes == "" {
		line.NoteFollows(late)
	}
	o.links.pass(&line)
	o.latest = append(o.latest[max(0, from-mostLate):from], listed{line.ID, line.place})
	return line
}
