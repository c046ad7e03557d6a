package record

import (
	"slices"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A record that only a wrong clock dates was written somewhere in a range: after what its author had seen, and before its
// stamp. Neither end can stand for its time. So where the time matters, a chart shows the worse reading, and has an alert.

// TimeInDoubt reports whether only a wrong clock dates the record, and no prompt stamp makes up for that.
func (r *Record) TimeInDoubt() bool {
	switch {
	case !r.ClockJumped() || r.Missing:
		return false
	case r.WrongClock && !r.Entry.Fields.WrittenWhile(event.NoServer|event.ClockUnchecked): // up to 0.8.0, a phone with no hub omitted NoServer
		return false
	case r.Position.Seq != 0 && !r.SlowToArrive() && !r.DatedAfterStamp():
		return false
	}
	return !r.correctsClock()
}

// OrderInDoubt reports whether a clock may have put the record on the wrong side of another: it is plainly wrong, or is
// unchecked and has no prompt stamp to bear it out.
func (r *Record) OrderInDoubt() bool {
	return r.TimeInDoubt() || r.UncheckedTime() && !r.Missing && (r.Position.Seq == 0 || r.SlowToArrive())
}

// correctsClock reports whether the record states a time that its wrong clock would not have offered. A form starts from
// the clock's date, so "ten minutes ago" is as wrong as the clock is.
func (r *Record) correctsClock() bool {
	at, stated := r.StatedTime()
	switch {
	case !stated || r.Position.Seq != 0 && at-r.Entry.Stamped*1000 > lateAfter.Milliseconds():
		return false
	case r.DatedAfterStamp():
		return true
	}
	return at-r.Time >= AtTheTime.Milliseconds()
}

// DatedAfterStamp reports whether the author's clock was well ahead of the server's.
func (r *Record) DatedAfterStamp() bool {
	return r.Position.Seq != 0 && r.Time-r.Entry.Stamped*1000 > lateAfter.Milliseconds()
}

// NoLaterThanStamp brings one of the record's times back to its stamp, if its phone's clock ran ahead. The phone must have
// doubted that clock, since otherwise the server's is as likely to be the wrong one.
func (r *Record) NoLaterThanStamp(at int64) int64 {
	if r.DatedAfterStamp() && r.Entry.Fields.WrittenWhile(event.ClockUnchecked) && r.TimeInDoubt() {
		return min(at, r.Entry.Stamped*1000)
	}
	return at
}

// LatestAt is At, or the end of the record's range if its time is in doubt.
func (r *Record) LatestAt() int64 {
	if r.TimeInDoubt() {
		return max(r.At(), r.Entry.Stamped*1000)
	}
	return r.At()
}

// SurelyAfter reports whether a record's care came after that of one whose time is in doubt.
func (k Knowledge) SurelyAfter(r, doubtful *Record) bool {
	afterStamp := doubtful.Position.Seq != 0 && !r.OrderInDoubt() && r.CareTime() > (doubtful.Entry.Stamped+1)*1000
	return afterStamp || !r.DoneEarlier() && k.WroteAfter(r, doubtful)
}

// OtherOrders gives records that are in order of care, with one whose time is in doubt as late as it can be, and as early.
func (k Knowledge) OtherOrders(ordered History, doubtful *Record) (orders []History) {
	at := slices.Index(ordered, doubtful)
	rest := slices.Delete(slices.Clone(ordered), at, at+1)
	early, late := at, at
	for late < len(rest) && !k.SurelyAfter(rest[late], doubtful) {
		late++
	}
	mayBeFast := doubtful.WrongClock || doubtful.DatedAfterStamp() || !doubtful.ClockJumped()
	for mayBeFast && early > 0 && !k.WroteAfter(doubtful, rest[early-1]) {
		early--
	}
	for _, place := range []int{late, early} {
		if place != at {
			orders = append(orders, slices.Insert(slices.Clone(rest), place, doubtful))
		}
	}
	return orders
}

// RaiseMisdated raises a record whose time is in doubt, and matters.
func (in *Inbox) RaiseMisdated(r *Record, say Describer) {
	headline := phrase.Say("alert.wrongClock")
	if !r.TimeInDoubt() {
		headline = phrase.Say("alert.uncheckedClock")
	}
	in.Raise(AlertClock, headline, History{r}, say)
}

// InFuture reports whether a record's date shows a reader that one of their clocks is wrong. With no stamp, nothing else
// shows a fast one. A reader whose time is zero has no clock.
func InFuture(written, now int64) bool { return now != 0 && written > now+OnTime.Milliseconds() }
