package roster

import "lifeboat/internal/model/event"

// OpenedAt is when a term was opened, in Unix seconds by its server's clock. It is zero for a term that is not known.
func (r *Roster) OpenedAt(term event.Term) int64 {
	records := r.logOf(term).records
	if len(records) == 0 {
		return 0
	}
	return decode(records[0]).Open.Time
}

// MarksUnlinked reports whether a term's opening says that. A boot's first event that has no link is then its disk's first.
func (r *Roster) MarksUnlinked(term event.Term) bool {
	records := r.logOf(term).records
	return len(records) > 0 && decode(records[0]).MarksUnlinked
}
