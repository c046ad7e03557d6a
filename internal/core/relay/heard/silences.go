package heard

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/silence"
)

const (
	// heardWithin is how much later than its entry says a phone may have been in touch: relays pass that time on only now and then.
	heardWithin = resendAfter + 15*time.Second
	// A time that follows the clock moves in steps, since each change has the server's board folded again.
	timeStep = 15 * time.Minute
)

// A Reader is whoever wants to know what it may lack: a server, or an app that has none.
type Reader interface {
	// InTouch reports whether it has all that a device had written until a few seconds ago.
	InTouch(roster.Member) bool
	// Has reports whether it has all the writes that a row names, or knows that they do not concern it.
	Has(post.Row) bool
}

// Silences gives those of some devices that may hold a dose which a reader lacks, the latest first.
// The caller leaves out those that it does not wait for, such as revoked ones.
func (t *Table) Silences(devices []roster.Member, reader Reader, siteNow int64) (all []silence.Silence) {
	t.setOrigin(siteNow)
	until := t.until()
	for _, m := range devices {
		if !t.MayWrite(m) || reader.InTouch(m) || t.Excused(m, reader.Has) {
			continue
		}
		e := t.entry(m.Phone)
		s := silence.Silence{Phone: m.Phone, Name: m.Name, Row: e.newest(), Knew: until, Until: until}
		if e.heard != 0 {
			s.Heard, s.InUse = t.siteTime(e.heard), !e.row.PutAway
		}
		if !t.broken && !t.HasTwin(m) {
			s.Knew = t.siteTime(max(e.heard+heardWithin, e.lapse))
		}
		for _, s.Ward = range t.Wards(m) {
			all = append(all, s)
		}
	}
	slices.SortStableFunc(all, func(a, b silence.Silence) int {
		return cmp.Or(cmp.Compare(b.Knew, a.Knew), cmp.Compare(a.Name, b.Name))
	})
	return all
}

// Anyone stands for records from until so long ago, which may be on any chart and on any silent phone. It follows Silences.
func (t *Table) Anyone(ago time.Duration) silence.Silence {
	return silence.Silence{Knew: t.siteTime((t.now - ago).Truncate(time.Second) + heardWithin), Until: t.until()}
}

func (t *Table) until() int64 { return t.siteTime(t.now.Truncate(timeStep) + timeStep) }

// Excused reports whether a device's own row shows that it holds nothing which a reader lacks, whether or not it is in reach.
func (t *Table) Excused(m roster.Member, readerHas func(post.Row) bool) bool {
	e := t.entry(m.Phone)
	return e.row.PutAway && t.lapseOf(e) == 0 && !t.HasTwin(m) && readerHas(e.row)
}

// MayWrite reports whether a device may record care. One that has lost that role goes on until it hears so, and says that it has.
func (t *Table) MayWrite(m roster.Member) bool {
	row := t.Row(m.Phone)
	return m.Role.Writes() || row.Number != 0 && !row.PutAway
}

// Wards gives the one that a device serves, and the one that it last took itself to serve, if that is another.
// It may or may not have heard of its move since.
func (t *Table) Wards(m roster.Member) []string {
	if row := t.Row(m.Phone); row.Number != 0 && row.Ward != m.Ward {
		return []string{row.Ward, m.Ward}
	}
	return []string{m.Ward}
}

// HasTwin reports whether another device that is still waited for has the same key. A row cannot say which of them signed it.
func (t *Table) HasTwin(m roster.Member) bool {
	return m.Copied && slices.ContainsFunc(t.roster.Members(), func(other roster.Member) bool {
		return other.Phone == m.Phone && other.Line != m.Line && !other.Revoked && !other.WrittenOff
	})
}

// setOrigin follows the site's time only if that is corrected, so that whatever is worked out from a Silence can be cached.
func (t *Table) setOrigin(siteNow int64) {
	const rounding = 1000
	if origin := siteNow - t.now.Milliseconds(); max(origin-t.origin, t.origin-origin) > rounding {
		t.origin = origin
	}
}

func (t *Table) siteTime(at moment) int64 { return t.origin + at.Milliseconds() }

// HeardAt is the Heard that a phone's Silence has, or would have. It is the present if that is not known.
func (t *Table) HeardAt(phone event.PhoneID, siteNow int64) int64 {
	e := t.entry(phone)
	if e.heard == 0 {
		return siteNow
	}
	return siteNow - (t.now - e.heard).Milliseconds()
}

// Recall takes a silence that a server named. A relay that was cut off from that server may have an older row, which would
// excuse the phone. It reports whether this table now knows of a later row than it has, and so should tell the next relay.
func (t *Table) Recall(s silence.Silence, siteNow int64) (toTell bool) {
	if s.Row < 2 { // there is no older row
		return false
	}
	e := t.entry(s.Phone)
	if s.Row > e.newest() {
		t.outdate(e, s.Row-1)
		if s.InUse {
			e.heard = max(e.heard, t.now-max(milliseconds(siteNow-s.Heard), 0))
		}
	}
	return e.row.Number == 0
}
