package phone

import (
	"cmp"
	"slices"
	"strings"

	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// allowForUnread is for a store that has parts which it cannot read, and so cannot list. They may have writes, which a
// later start will find. Until then the site is told, and no new write may take the key of one.
func (o *outbox) allowForUnread() {
	_ = pack.Load(o.store, bootsKey, &o.latest) // an earlier release made none
	if err := store.Unread(o.store); err != nil {
		o.unread = append(o.unread, err)
		// A sound start links to the highest number, so that must be the last write's. The distance differs at each
		// start, in case the record of the last is out of sight too.
		o.last.Number = max(o.last.Number, o.latest.Number) + 1<<32 + o.next.Boot>>16
	}
}

// bootsKey has what a start with such a part would otherwise not know. See Vital.
const bootsKey = "pb"

// latestBoots is the phone's list of boots, and the last of all its boots to have made a write.
type latestBoots struct {
	_      struct{} `cbor:",toarray"`
	Boots  []uint64
	Wrote  uint64
	Number uint64 // of one of that boot's writes
}

// Vital reports whether a record is one that a store should give even when the part that has it cannot be read.
func Vital(key string) bool {
	return key == bootsKey || key == lastKey || key == newestKey || key == formCountKey || Spillable(key) || strings.HasPrefix(key, oldMarksPrefix)
}

// Spillable picks the vital records whose number has no bound.
func Spillable(key string) bool { return strings.HasPrefix(key, formBlockPrefix) }

// recallBoots makes up for what cannot be read. Without it the phone would pass for a restored copy of itself, and its
// new writes would not follow those that are out of sight. They are linked to the very end of the last boot that wrote.
func (p *Phone) recallBoots() {
	o := p.outbox
	latest := o.latest
	if len(o.unread) == 0 {
		o.latest.Wrote = o.last.ID.Boot
		o.latest.Number = o.last.Number
		o.lastPictures = o.picturesAtLink()
		return
	}
	if len(latest.Boots) > 0 && !slices.Contains(p.state.Boots, latest.Boots[len(latest.Boots)-1]) { // the state that was read is older
		p.state.Boots = latest.Boots
	}
	o.latest.Wrote = cmp.Or(latest.Wrote, o.last.ID.Boot)
	if o.latest.Wrote != 0 {
		o.link = event.ID{Phone: o.next.Phone, Boot: o.latest.Wrote, Counter: event.EndOfBoot}
	}
}

// picturesAtLink is how many of the previous boot's last writes are pictures that are not yet safe.
func (o *outbox) picturesAtLink() (n uint32) {
	for id := o.link; o.byID[id] != nil && o.byID[id].detached; id.Counter-- {
		n++
	}
	return n
}

// saveBoots follows any change to the list.
func (p *Phone) saveBoots() {
	p.saveState()
	p.outbox.latest.Boots = slices.Clone(p.state.Boots)
	p.outbox.saveLatest()
}

func (o *outbox) saveLatest() { o.store.Put(bootsKey, pack.Record(o.latest)) }
