package reclaim

import (
	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// Holders hand over pictures bare, in their authors' order. A picture that has its stamp is no longer owed, so its holders are
// heard. Each of them is then a source of its blob, for package blobs to choose among.

// A Blob is one that a holder can send.
type Blob struct {
	From *clients.Session
	ID   event.ID
}

// BlobAsk is the request for a blob. Its delivery takes no part in the order of the other asks.
func BlobAsk(blob Blob) *Ask {
	return &Ask{From: blob.From, IDs: stretch.Ranges{stretch.Only(blob.ID)}, Whole: true, ForBlob: true}
}

// findBare notes those of some writes that are pictures with a stamp, and whose blobs have not come.
func (b *Books) findBare(ids stretch.Ranges) {
	if len(b.history.Ledger.Pictures().Lacked) == 0 {
		b.bare = nil
		return
	}
	b.bare = b.bare.Minus(ids)
	for _, r := range ids.Minus(b.placed.ids) {
		for counter := range b.history.Ledger.StampedFrom(r.At(r.From), r.To) {
			if id := r.At(counter); b.isBare(id) {
				b.bare.Add(id)
			}
		}
	}
}

func (b *Books) isBare(id event.ID) bool {
	stamps := b.history.Provable(id)
	return len(stamps) > 0 && b.history.Ledger.LacksPicture(stamps[0]) && len(b.history.Bare(event.Spans{stamps[0].Span()})) > 0
}

// NewBlobs lists those that holders in reach can send, and that it has not listed for their sessions before.
func (b *Books) NewBlobs() (blobs []Blob) {
	for _, h := range b.holders {
		if len(b.bare) == 0 || !b.inReach(h) {
			continue
		}
		fresh := h.list.IDs.Intersect(b.bare).Minus(h.blobsListed)
		h.blobsListed = h.blobsListed.Union(fresh)
		for id := range fresh.All() {
			blobs = append(blobs, Blob{From: h.session, ID: id})
		}
	}
	return blobs
}

// BlobsUnlisted reports whether a bare picture may have come since NewBlobs last looked.
func (b *Books) BlobsUnlisted() bool { return b.stale && len(b.holders) > 0 }
