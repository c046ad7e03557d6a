package cases

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/sorted"
	"lifeboat/internal/model/contain"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A follower keeps its own records beside the items, under these prefixes and a band.
const (
	familyPrefix = "family/"
	watchPrefix  = "watch/"
)

// A family is the charts that are folded together: a patient's wristbands, or a donation's labels. It is stored under its
// first band. Under each other band is one that has only a Head.
type family struct {
	_      struct{} `cbor:",toarray"`
	Head   string
	Chains []event.Entity
	Keys   []string // of its items, and of its watch
	Facts  []fact   // the lasting ones that its fold asked for
}

// A watch lists those inputs of a family's items that change often. Few families have one, so each step reads them all.
type watch struct {
	_     struct{} `cbor:",toarray"`
	Chain event.Entity
	Bands []string
	Facts []fact
}

// A folded is a family that has just been folded, and all that the fold asked for.
type folded struct {
	items   items
	chains  []event.Entity
	asked   questions
	read    map[event.Entity]bool
	fault   error  // the fold's panic
	bedside bool   // a patient is in care
	wants   []want // of an early fold
}

func (f *follower) foldFamily(now *moment, entity event.Entity) (made folded, err error) {
	made = folded{asked: questions{}, read: map[event.Entity]bool{}}
	from := now.sourcesFor(entity)
	noting := sources{plain: made.asked.notedIn(from.plain), omitted: from.omitted}
	noting.bedside = func() clinic.Site {
		made.bedside = true
		return made.asked.notedIn(from.bedside())
	}
	noting.read = func(chain event.Entity, thin event.Thinner) ([]event.Entry, error) {
		made.read[chain] = true
		return made.asked.readNotingPhones(from.read, chain, thin)
	}
	err = contain.Call(func() (err error) {
		made.items, made.chains, err = f.fold(noting, entity)
		return err
	})
	if errors.Is(err, contain.ErrPanic) {
		made.fault = err
		made.items, err = unfoldedItems(entity)
	}
	if !slices.Contains(made.chains, entity) {
		made.chains = append(slices.Clip(made.chains), entity)
	}
	made.wants = now.wants(made)
	return made, err
}

// replace stores a family in place of any that had one of its bands. It gives those families' chains that are not in it.
func (f *follower) replace(made folded, now *moment) (parted []event.Entity, _ error) {
	bands := map[string]bool{}
	for _, chain := range made.chains {
		bands[bandOf(chain)] = true
	}
	for band := range bands {
		chains, err := f.remove(band)
		if err != nil {
			return nil, err
		}
		parted = append(parted, slices.DeleteFunc(chains, func(chain event.Entity) bool { return bands[bandOf(chain)] })...)
	}

	head := headOf(made.chains)
	one, watching := family{Head: head, Chains: made.chains}, watch{Chain: made.chains[0]}
	for _, question := range slices.Sorted(maps.Keys(made.asked)) {
		if _, known := f.Facts[question]; !known {
			f.Facts[question] = now.answer(question)
		}
		if question.lasting() {
			one.Facts = append(one.Facts, question)
		} else {
			watching.Facts = append(watching.Facts, question)
		}
	}
	for chain := range made.read {
		if made.bedside || !bands[bandOf(chain)] {
			watching.Bands = append(watching.Bands, bandOf(chain))
		}
	}
	slices.Sort(watching.Bands)
	watching.Bands = slices.Compact(watching.Bands)
	if len(made.items) > 0 && len(watching.Bands) > 0 {
		made.items[watchPrefix+head] = pack.Encode(watching)
	}
	for key, value := range made.items {
		one.Keys = append(one.Keys, key)
		f.stored.Put(key, value)
	}
	for band := range bands {
		if band != head {
			f.stored.Put(familyPrefix+band, pack.Encode(family{Head: head}))
		}
	}
	f.stored.Put(familyPrefix+head, pack.Encode(one))

	for _, chain := range made.chains {
		if f.due[chain] {
			delete(f.due, chain)
			f.Folded++
		}
		if f.current != nil {
			delete(f.current.due, chain)
		}
		if delete(f.gathering, chain); len(made.wants) > 0 {
			f.gathering[chain] = slices.Clone(made.wants)
		}
	}
	f.dirty = true
	return parted, nil
}

// remove deletes the family that has a band, with its items, and gives its chains.
func (f *follower) remove(band string) ([]event.Entity, error) {
	data, err := f.stored.Get(familyPrefix + band)
	if data == nil || err != nil {
		return nil, err
	}
	var old family
	if err := decode(data, &old); err != nil {
		return nil, err
	}
	if old.Head != band {
		return f.remove(old.Head)
	}
	for _, key := range old.Keys {
		f.stored.Delete(key)
	}
	for _, chain := range old.Chains {
		f.stored.Delete(familyPrefix + bandOf(chain))
	}
	return old.Chains, nil
}

// headOf gives the first of a family's bands, which is the same whichever of its chains it was folded from.
func headOf(chains []event.Entity) string {
	head := bandOf(chains[0])
	for _, chain := range chains[1:] {
		head = min(head, bandOf(chain))
	}
	return head
}

// decoder reads back any text that a record had, even if that is not UTF-8.
var decoder, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32, MaxMapPairs: math.MaxInt32}.DecMode()

func decode(data []byte, into any) error {
	if err := decoder.Unmarshal(data, into); err != nil {
		return errors.Join(sorted.ErrDamaged, err)
	}
	return nil
}

// scan visits the values under a prefix, each with the rest of its key.
func scan[T any](stored scanner, prefix string, visit func(string, *T) error) error {
	return stored.Scan(prefix, func(key string, data []byte) error {
		var value T
		if err := decode(data, &value); err != nil {
			return err
		}
		return visit(key[len(prefix):], &value)
	})
}
