package chartcache

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

// Up to release 0.3.0, a cache had no tallies and did not deflate its charts. Those charts may be all that a phone
// has of its ward until it next meets a server, so they are taken over.

const firstContentsKey = "contents"

type firstContents struct {
	_     struct{} `cbor:",toarray"`
	Cards []firstCard
	Read  progress
}

type firstCard struct {
	_                       struct{} `cbor:",toarray"`
	Entity                  event.Entity
	Name, Alias, Ward       string
	Placed                  event.Position
	Pages                   event.Spans
	Used                    int64
	Followed, Retired, Owed bool
}

// upgrade fills in new contents from the old, if there are any. With no tally, a chart is behind on the first list.
func upgrade(st store.Store, to *contents) {
	var old firstContents
	if pack.Load(st, firstContentsKey, &old) != nil {
		return
	}
	to.Read = old.Read
	sizes := st.List()
	for _, was := range old.Cards {
		key := chartKey(was.Entity)
		card := &Card{Entity: was.Entity, Name: was.Name, Alias: was.Alias, Ward: was.Ward, Placed: was.Placed, Used: was.Used, Owed: was.Owed}
		card.Size = sizes[key]
		card.Unpacked = card.Size > 0
		card.Met = card.Size > 0 || len(was.Pages) > 0
		if was.Followed {
			card.Depth = Full
		}
		_ = pack.Load(st, key+"/order", &card.Order) // few charts have one
		to.Cards = append(to.Cards, card)
	}
}

func firstFrames(st store.Getter, key string) ([][]byte, error) {
	var canonical []byte
	err := pack.Load(st, key, &canonical)
	return [][]byte{pack.Deflate(canonical)}, err
}

// mend looks once through the full charts of a release up to 0.7.0. That listed no writes, and may have lost some. It
// could also drop a chart's newest vital signs as if they were old, so a chart that leaves anything out is fetched again.
func (c *Cache) mend(self event.PhoneID) {
	if c.read.Mended {
		return
	}
	for entity, card := range c.cards {
		if card.Depth != Full {
			continue
		}
		for _, e := range c.stamps(entity) {
			if e.Position.Seq == 0 && !c.IsPost(e.ID, self) {
				c.ListWrite(&e.Event)
			}
		}
		card.Owed = c.LeftOut(entity) > 0 || card.Owed
	}
	c.read.Mended = len(c.failures) == 0
}
