package chartcache

import (
	"maps"
	"math"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/format/census"
	"lifeboat/internal/format/runstore"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
	"lifeboat/internal/storage/store"
)

const contentsKey = "contents-2"

// A Cache has a card for every patient and blood unit that it has met, and the charts of those that it follows.
type Cache struct {
	store   store.Store
	charts  staged
	changed func(event.Entity, *event.Entry)
	cards   map[event.Entity]*Card
	trays   map[event.Entity][]byte // canonical entries that are not yet in the store
	read    progress
	list    *census.List // empty until a server has given one
	asOf    int64        // when that list was right, in Unix milliseconds
	void    event.Spans  // positions that a revocation keeps out of the history

	shortcuts Shortcuts

	writesOn    map[event.Entity][]event.ID // see WritesOn; nil until it is first wanted
	inventories map[event.Entity]*inventory
	failures    map[event.Entity]failure
	claims      map[event.Entity]claim
	unmatched   map[event.Entity]bool // the last answer had stamps that fit no events of the chart
	arrivals    arrivals
	decoded     decoded
	again       rereading
	space       space
	index       *clinic.Index // of the cards; see kin
}

// progress is what has been filed of the engine's items.
type progress struct {
	Held   runstore.Holdings
	Slices map[string]event.Span // by key in hexadecimal, since two slices of a page may hold different charts

	// The positions whose every patient, and whose every unit of blood, still has a card.
	Patients, Units event.Spans
	// Counted is the positions that have been read for those. Releases up to 0.5.0 kept no count, so what they had read is read again.
	Counted event.Spans
	// Withdrawn is the latest records that were taken off each card with no chart, since those may be read afterwards.
	Withdrawn map[event.Entity][]event.ID
	// Namers is the record that each card's name is from, so that a card with no chart loses a name that is struck.
	Namers map[event.Entity]event.ID
	// MergedInto is the band that stands for each merged wristband, so that Find lists a patient once.
	MergedInto map[string]string
	// Cleared is the written-off positions that, by the server's last answer, can hide no entry of each chart.
	Cleared map[event.Entity]event.Spans
	// Sought is the other positions that, by that answer, may hide one and are on no reachable phone.
	Sought map[event.Entity]event.Spans
	// Omitted is the entries that each summary stands for and did not bring, or has dropped, by their numbers in its chain.
	Omitted map[event.Entity]event.Spans
	// Posted is the charts that have been given colleagues' records with no stamp, and may still have some.
	Posted map[event.Entity]bool
	// OwnPosts names the phone's own writes that came as posts. A clone made them, or they were lost to a restore or to damage.
	OwnPosts stretch.Ranges
	// Assurance is how current all this is. Releases up to 0.6.0 stored none, and went by the time of the list.
	Assurance *Assurance
	// Writes is the phone's own that are not known to be safe.
	Writes map[event.ID]Write
	// Listed is, while the list is an early one, the positions that the lists before it had.
	Listed event.Spans
	// Mended is false in the cache of a release up to 0.7.0: see mend.
	Mended bool
}

func noProgress() progress { return progress{Slices: map[string]event.Span{}} }

type contents struct {
	_      struct{} `cbor:",toarray"`
	Cards  []*Card
	Read   progress
	List   *census.List
	AsOf   int64
	Recent int
}

// Open reads a cache that may take so many bytes, or starts an empty one. It calls changed with each entry that it
// files in a chart, and with no entry when a chart changes in some other way.
func Open(st store.Store, room int, changed func(event.Entity, *event.Entry)) *Cache {
	saved, size, err := loadContents(st)
	if err != nil {
		saved = contents{Read: noProgress(), List: &census.List{}, Recent: mostRecent}
		upgrade(st, &saved)
	}
	c := &Cache{
		store: st, changed: changed, cards: map[event.Entity]*Card{}, trays: map[event.Entity][]byte{},
		charts:      staged{beneath: st, changes: map[string][]byte{}},
		inventories: map[event.Entity]*inventory{}, failures: map[event.Entity]failure{}, claims: map[event.Entity]claim{},
		unmatched: map[event.Entity]bool{},
		read:      saved.Read, list: saved.List, asOf: saved.AsOf, space: space{room: room, recent: saved.Recent, contents: size},
	}
	if c.read.Assurance == nil {
		c.Assure(Assurance{AsOf: saved.AsOf})
	}
	for _, card := range saved.Cards {
		c.cards[card.Entity] = card
		c.space.charts += card.Size
	}
	return c
}

func loadContents(st store.Store) (saved contents, size int, err error) {
	var packed []byte
	if err := pack.Load(st, contentsKey, &packed); err != nil {
		return saved, 0, err
	}
	encoded, err := pack.Inflate(packed, math.MaxInt32)
	if err != nil {
		return saved, 0, err
	}
	return saved, len(packed), pack.DecodeStored(encoded, &saved)
}

// Save puts all that has been filed in the store, which must keep either all of one sync or none of it.
// After Tidy has finished, it has little left to do.
func (c *Cache) Save() {
	for entity := range c.trays {
		c.Flush(entity)
	}
	saved := contents{Cards: slices.Collect(maps.Values(c.cards)), Read: c.read, List: c.list, AsOf: c.asOf, Recent: c.space.recent}
	if len(c.trays) > 0 {
		saved.Cards = c.storedCards()
	} else {
		c.dropArrivals()
	}
	c.charts.commit()
	packed := pack.Deflate(pack.Encode(saved))
	c.store.Put(contentsKey, pack.Record(packed))
	c.store.Delete(firstContentsKey)
	c.space.contents = len(packed)
	c.dropStrays()
}

// storedCards is the cards, with no claim made for a chart whose tray could not be put in the store.
func (c *Cache) storedCards() (cards []*Card) {
	for entity, card := range c.cards {
		if c.trays[entity] != nil {
			card = new(*card)
			card.doubt()
		}
		cards = append(cards, card)
	}
	return cards
}
