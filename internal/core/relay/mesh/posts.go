package mesh

import (
	"lifeboat/internal/core/relay/live"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// This file lets one upload of a write serve both its copies and its post.

// aboutToOffer is the new writes that wait for the live parcel in flight. Once that is overdue, their posts go by themselves,
// except in a crowd: there the cause is most likely a full channel.
func (m *Mesh) aboutToOffer() live.Offering {
	p := m.inFlight(liveLane)
	if p == nil || !m.inCrowd() && m.running-p.sentAt > m.channel.patience() {
		return live.Offering{}
	}
	outbox, large := m.cfg.Phone.Outbox()
	next := m.newest(outbox).Minus(large).Minus(m.author.copied).Minus(stretch.Ranges{p.ids})
	return live.Offering{At: p.via.viewRoute().Link, IDs: next}
}

// showOffered gives the view the posts that have come with an offer.
func (m *Mesh) showOffered(from *link, offer *wire.Offer) error {
	if len(offer.Posts) == 0 || !m.reads(from.peer) || !m.reads(m.self.Phone) {
		return nil
	}
	var parcel stretch.Stretch
	if pack.Decode(offer.Part.Data, &parcel) != nil || parcel.IDs.Len() > liveWrites {
		return errMalformed
	}
	writes, err := parcel.Events()
	if err != nil {
		return err
	}
	return m.view.TakeOffered(from.viewRoute(), writes, offer.Posts)
}
