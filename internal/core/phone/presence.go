package phone

import (
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/pack"
)

// To a relay, a phone that was put away looks like one that has lost its signal in a nurse's hand. So the phone says
// beforehand which it would be, in its row of the table of who has been heard.

const rowKey = "prow"

// presence is what the host has said of the phone's use. A phone that is told nothing is always in use.
type presence struct {
	hidden    bool // its app is not on the screen
	screenOff bool
	leaving   bool
	row       post.Row // the last that it signed
}

// SetShown says whether the phone's app is on the screen.
func (p *Phone) SetShown(shown bool) { p.presence.hidden = !shown }

// Leave says that the phone is about to stop, and will be given no more writes.
func (p *Phone) Leave() { p.presence.leaving = true }

// HasLeft reports whether a relay has had the phone's last row, or cannot be given it.
func (p *Phone) HasLeft() bool {
	if p.link != nil && p.link.welcomed {
		return p.link.relay.left
	}
	return p.mesh.View().Leave()
}

// rowNow is what the phone's row should say. One that cannot name all its writes is not put away.
func (p *Phone) rowNow() post.Row {
	self, use := p.self(), p.presence
	row := post.Row{Phone: p.outbox.next.Phone, Ward: self.Ward, Fixed: p.mesh.Self().Powered}
	unused := use.hidden || use.screenOff || use.leaving || !self.Role.Writes()
	if unused && len(p.outbox.ids) <= post.MaxUnsaved && p.outbox.unreadable() == 0 {
		row.PutAway, row.Saved, row.Unsaved = true, p.outbox.saved.newest, p.outbox.ids
	}
	return row
}

// signRow signs a new row if the last is no longer true, or if a relay has a later one, which a backup of this phone lacks.
// The row is on the disk before it is sent.
func (p *Phone) signRow() {
	if p.mirror != nil || p.id.Token != nil || p.id.retired || p.durability.noRoom {
		return
	}
	row, last := p.rowNow(), p.presence.row
	known := p.heard.Row(row.Phone)
	overtaken := known.Compare(last) > 0 && !p.heard.HasTwin(p.self()) // twins would outbid each other for ever
	if last.Number == 0 || !row.SaysTheSame(last) || overtaken {
		row.Number, row.Unsaved = max(last.Number, known.Number)+1, slices.Clone(row.Unsaved)
		row.Recent = p.mesh.View().RecentAmong(row.Unsaved)
		p.presence.row = row.Signed(p.id.Site, p.id.Secret)
		p.store.Put(rowKey, pack.Record(p.presence.row))
	}
	if p.presence.row.Compare(known) > 0 {
		p.heard.State(p.presence.row)
	}
}
