package checkpoints

import (
	"slices"

	"lifeboat/internal/core/server/known/clients"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/model/event"
)

// offers is what the phones and mirrors have said that they hold.
type offers struct {
	held     clients.Notes[*clients.Client, []checkpoint.Name]
	vouchers map[checkpoint.Name][]event.PhoneID // for each earlier checkpoint, every phone that has named it
	seeking  bool                                // a client in reach may have one that is wanted
}

// Heard takes the names in a client's report.
func (k *Keeper) Heard(from *clients.Client, names []checkpoint.Name) {
	*k.held.Of(from) = names[max(0, len(names)-checkpoint.MostKeys):] // the newest; a power cut can bring an old one back
	for _, name := range *k.held.Of(from) {
		if from.Mirror == nil && !from.Member.Revoked && k.isEarlier(name) && !slices.Contains(k.vouchers[name], from.Member.Line) {
			k.vouchers[name] = append(k.vouchers[name], from.Member.Line)
		}
	}
	k.Reached(from)
}

// Reached notes that a client is answering, perhaps after it was passed over.
func (k *Keeper) Reached(c *clients.Client) {
	k.seeking = k.seeking || len(k.wanted(*k.held.Of(c))) > 0
}

func (k *Keeper) isEarlier(name checkpoint.Name) bool {
	_, opened := k.history.Roster.ServerOf(name.Term)
	return opened && !k.signedIn(name.Term)
}

// wanted is those of some earlier checkpoints that are newer than any of their key that is here.
func (k *Keeper) wanted(names []checkpoint.Name) (wanted []checkpoint.Name) {
	for _, name := range names {
		key, _ := k.history.Roster.ServerOf(name.Term)
		if !k.isEarlier(name) || k.history.Roster.ServerRevoked(key) {
			continue
		}
		if here := k.ofKey(key); here == nil || here.Name.Compare(name) < 0 {
			wanted = append(wanted, name)
		}
	}
	return wanted
}

// Seeking reports whether to call Seek, once the last answer is in.
func (k *Keeper) Seeking() bool { return k.seeking }

// Seek is whom to ask for what: a client with the newest that is wanted, and a fast one if there is a choice.
// It is nil once there is nothing left to ask for.
func (k *Keeper) Seek(among []*clients.Client) (best *clients.Client, wanted []checkpoint.Name) {
	for _, c := range among {
		if !c.Ready || c.Member.Revoked {
			continue
		}
		offer := k.wanted(*k.held.Of(c))
		if newer := checkpoint.CompareNewest(offer, wanted); newer > 0 || newer == 0 && best != nil && best.Slow() {
			best = c
			wanted = offer
		}
	}
	k.seeking = best != nil
	return best, wanted
}

// Take keeps the genuine checkpoints of an answer, which prove that the positions that they cover exist.
// The client is not asked again until it next says what it holds.
func (k *Keeper) Take(from *clients.Client, issues []checkpoint.Issue) {
	*k.held.Of(from) = nil
	for _, issue := range issues {
		c := issue.Checkpoint
		if len(k.wanted([]checkpoint.Name{c.Name})) == 0 || !issue.Genuine(k.identity.Site, k.history.Roster) {
			continue
		}
		k.store.Keep(issue)
		k.inherit(issue)
		k.history.ExtendOnWordOf(c.Name.Term, c.Covers)
		if c.Server.Key == k.identity.Cert.Key {
			k.own = nil // it may cover less
		}
	}
}

// Give is the checkpoint to send with a client's sync, or nil.
func (k *Keeper) Give(to *clients.Client) *checkpoint.Issue {
	held := *k.held.Of(to)
	if k.own == nil || slices.Contains(held, k.own.Checkpoint.Name) || len(k.wanted(held)) > 0 {
		return nil
	}
	k.given = k.given || to.Mirror == nil
	return k.own
}

// Forget drops what is noted of a mirror that has left.
func (k *Keeper) Forget(c *clients.Client) { k.held.Reset(c) }
