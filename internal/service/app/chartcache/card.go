package chartcache

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/format/census"
	"lifeboat/internal/model/event"
)

// A Depth is how much of a chart is kept.
type Depth uint8

// The depths, from least to most.
const (
	Unfollowed Depth = iota // only its card
	Brief                   // what it takes to have the patient moved here with no server
	Full                    // all but its old observations
)

// A Card is what it takes to find a chart, and to know what it lacks.
type Card struct {
	_           struct{} `cbor:",toarray"`
	Entity      event.Entity
	Name, Alias string
	Ward        string         // empty once the patient has left
	Placed      event.Position // of the record that Ward is from
	Used        int64          // Unix milliseconds
	Met         bool           // it is known to have entries
	Depth       Depth
	Owed        bool             // entries that a full chart needs may have been passed over
	Tally       census.Tally     // the entries that were filed, or left out as not needed
	Vouched     event.Position   // the tally had every entry up to here; it matters for charts that are not on the list
	Order       []event.Position // of the server's last chart, if that was not the order of the positions

	Size, Compacted int  // of the stored chart: now, and when it was last written afresh
	Unpacked        bool // the stored chart is as release 0.3.0 wrote it

	// covered is entries that may not be filed, but whose care is all on the chart. It is not stored. See LacksCare.
	covered census.Tally
	// served is the bytes of its tray that are a server's first answer, and so need no compacting. It is not stored either.
	served int
	// line is where the list last had it. It is only a hint, and is not stored. See lineOf.
	line int
}

// doubt withdraws every claim that a card makes for its chart.
func (card *Card) doubt() {
	card.Tally, card.covered = census.Tally{}, census.Tally{}
	card.Vouched = event.Position{}
	card.Owed = true
}

// card gives an entity's card, which it makes if need be, and marks it used.
func (c *Cache) card(entity event.Entity, now int64) *Card {
	card := c.cards[entity]
	if card == nil {
		card = &Card{Entity: entity}
		for _, kin := range c.kin().Kin(entity) { // a new spelling of a key is part of the same chart
			card.Depth = max(card.Depth, c.Card(kin).Depth)
		}
		c.cards[entity] = card
		c.kin().Add(entity)
	}
	card.Used = now
	return card
}

// note takes a name and a ward from an entry.
func (c *Cache) note(card *Card, e *event.Entry) {
	if e.Body == nil {
		return
	}
	switch record.KindOf(e.Kind) {
	case record.KindRegister:
		c.noteName(card, e)
		card.notePlace(e)
	case record.KindMove, record.KindDischarge:
		card.notePlace(e)
	case record.KindMerge:
		c.noteMerged(record.NewRecord(e).Merged())
	case record.KindCorrection, record.KindSplit:
		if len(e.Entities) > 1 { // it may undo a merge
			c.noteMerged(card.Entity.Key, card.Entity.Key)
		}
		c.noteWithdrawn(card, record.NewRecord(e).Withdraws(card.Entity.Key))
	}
}

func (c *Cache) noteMerged(key, into string) {
	if c.read.MergedInto == nil {
		c.read.MergedInto = map[string]string{}
	}
	band, survivor := record.KeyOf(key), record.KeyOf(into)
	c.read.MergedInto[band] = survivor
	delete(c.read.MergedInto, survivor)
}

func (c *Cache) noteWithdrawn(card *Card, ids []event.ID) {
	const mostKept = 64
	kept := slices.Concat(c.read.Withdrawn[card.Entity], ids)
	if namer, named := c.read.Namers[card.Entity]; named && slices.Contains(ids, namer) {
		c.unname(card)
	}
	if card.Depth != Unfollowed || len(kept) == 0 { // a chart's fold puts its card right
		return
	}
	if c.read.Withdrawn == nil {
		c.read.Withdrawn = map[event.Entity][]event.ID{}
	}
	c.read.Withdrawn[card.Entity] = kept[max(0, len(kept)-mostKept):]
}

func (c *Cache) noteName(card *Card, e *event.Entry) {
	if slices.Contains(c.read.Withdrawn[card.Entity], e.ID) {
		return
	}
	id := identity.Identity{Name: card.Name, Alias: card.Alias}
	id.Update(record.NewRecord(e))
	if id.Name == card.Name && id.Alias == card.Alias {
		return
	}
	card.Name = id.Name
	card.Alias = id.Alias
	if c.read.Namers == nil {
		c.read.Namers = map[event.Entity]event.ID{}
	}
	c.read.Namers[card.Entity] = e.ID
}

func (c *Cache) unname(card *Card) {
	card.Name = ""
	card.Alias = ""
	delete(c.read.Namers, card.Entity)
	delete(c.read.Withdrawn, card.Entity)
}

func (card *Card) notePlace(e *event.Entry) {
	r := record.NewRecord(e)
	left := r.Kind == record.KindDischarge
	if ward := stays.PlaceOf(r).Ward; (left || ward != "") && (e.Position.Seq == 0 || !e.FirstPlace().Before(card.Placed)) {
		card.Ward = ward
		if left {
			card.Ward = ""
		}
		card.Placed = cmp.Or(e.FirstPlace(), card.Placed)
	}
}

// Relabel puts a patient's cards right from the folded chart, since note takes names in the order that they arrive, and
// cannot go back to an earlier one. Each of a merged patient's cards keeps its own name, as the merge may be undone.
func (c *Cache) Relabel(patient clinic.Summary, namings map[string]identity.Naming) {
	ward := patient.Place.Ward
	left := patient.Discharged != "" && !patient.InCare()
	var cards []*Card
	for key, n := range namings {
		c.noteMerged(key, patient.Key)
		card := c.cards[event.Entity{Type: record.PatientType, Key: key}]
		if card == nil || card.Owed && (c.asOf == 0 || c.Behind(card.Entity)) {
			ward = "" // it may lack the last move, or the last name
			left = false
			if card == nil {
				continue
			}
			n.Name = cmp.Or(unless(n.Struck, card.Name), n.Name)
			n.Alias = cmp.Or(unless(n.Struck, card.Alias), n.Alias)
		}
		card.Name = cmp.Or(n.Name, unless(n.Struck, card.Name))
		card.Alias = cmp.Or(n.Alias, unless(n.Struck, card.Alias))
		cards = append(cards, card)
	}
	for _, card := range cards {
		card.Ward = cmp.Or(ward, card.Ward)
		if left {
			card.Ward = ""
		}
	}
}

// unless keeps a name whose record the chart may no longer have, unless it is known to be struck.
func unless(struck []string, name string) string {
	if slices.Contains(struck, name) {
		return ""
	}
	return name
}

// deepen has at least so much of a chart filed from now on.
func (card *Card) deepen(depth Depth) {
	if card.Depth == Unfollowed && card.Met {
		card.doubt()
	}
	card.Depth = max(card.Depth, depth)
}

// Follow has all of an entity's entries filed from now on.
func (c *Cache) Follow(entity event.Entity, now int64) { c.card(entity, now).deepen(Full) }

// Card returns an entity's card, which is blank if nothing is known of it.
func (c *Cache) Card(entity event.Entity) Card {
	if card := c.cards[entity]; card != nil {
		return *card
	}
	return Card{Entity: entity}
}
