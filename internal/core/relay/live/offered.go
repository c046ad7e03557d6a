package live

import (
	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A new write goes to its author's hub anyway, to be copied. So only its post's signature is added there, and the hub puts
// the two together.

// Offering is the new writes that are about to be sent to a hub to be copied.
type Offering struct {
	At  Link
	IDs stretch.Ranges
}

func (v *View) postsAt(l Link) bool {
	return v.Topics != nil && !v.hub && v.author.ready && v.uplink != nil && v.uplink.Link == l
}

// leftTo is the writes whose posts wait to go with an offer. The phone does not count as heard until they have.
// A record of care waits only while the channel is jammed, since the offer before it can take half of the time in which it is to be seen.
func (v *View) leftTo(o Offering) (left stretch.Ranges) {
	if !v.postsAt(o.At) {
		return nil
	}
	for id := range o.IDs.Minus(v.author.posted).All() {
		if v.congested || post.AllRoutine(v.ownTopics(id)) {
			left.Add(id)
		}
	}
	return left
}

// PostWith posts some new writes that the caller is sending on a link, if that is where the phone posts.
func (v *View) PostWith(l Link, writes []event.Event) (signatures []wire.PostSignature) {
	for i := range writes {
		e := &writes[i]
		if !v.postsAt(l) || v.author.posted.Has(e.ID) {
			continue
		}
		if it := v.sign(e, 0); it != nil {
			signatures = append(signatures, wire.PostSignature{Counter: e.ID.Counter, Signature: it.post.Signature()})
		}
	}
	return signatures
}

// TakeOffered is a hub's side of PostWith. After an error the link must be closed.
func (v *View) TakeOffered(from Route, writes []event.Event, signatures []wire.PostSignature) error {
	if v.Topics == nil {
		return nil
	}
	if len(signatures) > len(writes) {
		return errMalformed
	}
	p := v.peer(from)
	p.spokeAt = v.clock
	v.keepWatchThrough(p)
	for _, s := range signatures {
		i := s.Counter - writes[0].ID.Counter
		if i >= uint32(len(writes)) {
			return errMalformed
		}
		if err := v.take(p, post.Of(s.Signature, &writes[i]), true); err != nil {
			return err
		}
	}
	return nil
}
