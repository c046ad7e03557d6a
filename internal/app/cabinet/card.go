package cabinet

import (
	"cmp"
	"slices"
	"time"

	"lifeboat/internal/clinic"
	"lifeboat/internal/event"
)

// How long after its last use a chart that is not needed is kept, and then its card.
const (
	keepChart = 3 * 24 * time.Hour
	keepCard  = 30 * 24 * time.Hour
)

// A Card is what it takes to find a chart.
type Card struct {
	_           struct{} `cbor:",toarray"`
	Entity      event.Entity
	Name, Alias string
	Ward        string
	Placed      event.Position // of the record that Ward is from
	Pages       event.Spans    // that have any of its entries
	Used        int64          // Unix milliseconds
	Followed    bool           // its entries are filed as they come
	Retired     bool           // it was followed once, and will be again if anything is added
	Owed        bool           // some entries went by before it was followed
}

// card gives an entity's card, which it makes if need be, and marks it used.
func (c *Cabinet) card(entity event.Entity, now int64) *Card {
	card := c.cards[entity]
	if card == nil {
		card = &Card{Entity: entity}
		// A new spelling of a key that is followed is part of the same chart.
		card.Followed = slices.ContainsFunc(c.kin().Kin(entity), func(kin event.Entity) bool { return c.Card(kin).Followed })
		c.cards[entity] = card
		c.kin().Add(entity)
	}
	card.Used = now
	return card
}

// note takes a name and a ward from an entry.
func (card *Card) note(e *event.Entry) {
	kind := clinic.KindOf(e.Kind)
	if e.Body == nil || kind != clinic.KindRegister && kind != clinic.KindMove {
		return
	}
	r := clinic.NewRecord(e)
	if kind == clinic.KindRegister {
		id := clinic.Identity{Name: card.Name, Alias: card.Alias}
		id.Update(r)
		card.Name, card.Alias = id.Name, id.Alias
	}
	if ward := r.Place().Ward; ward != "" && (e.Position.Seq == 0 || !e.Position.Before(card.Placed)) {
		card.Ward, card.Placed = ward, cmp.Or(e.Position, card.Placed)
	}
}

// Relabel puts a patient's cards right from the folded chart, since note knows of no corrections, and takes names in the
// order that they arrive. Each of a merged patient's cards keeps its own name, as the merge may be undone.
func (c *Cabinet) Relabel(ward string, namings map[string]clinic.Naming) {
	var cards []*Card
	for key, n := range namings {
		card := c.cards[event.Entity{Type: clinic.PatientType, Key: key}]
		if card == nil || card.Owed {
			ward = "" // it may lack the last move
			continue
		}
		card.Name, card.Alias = cmp.Or(n.Name, unless(n.Struck, card.Name)), cmp.Or(n.Alias, unless(n.Struck, card.Alias))
		cards = append(cards, card)
	}
	for _, card := range cards {
		card.Ward = cmp.Or(ward, card.Ward)
	}
}

// unless keeps a name whose record the chart may no longer have, unless it is known to be struck.
func unless(struck []string, name string) string {
	if slices.Contains(struck, name) {
		return ""
	}
	return name
}

func (card *Card) follow() {
	if !card.Followed {
		card.Followed, card.Owed = true, card.Owed || len(card.Pages) > 0
	}
}

// Follow has an entity's entries filed from now on.
func (c *Cabinet) Follow(entity event.Entity, now int64) { c.card(entity, now).follow() }

// Card returns an entity's card, which is blank if nothing is known of it.
func (c *Cabinet) Card(entity event.Entity) Card {
	if card := c.cards[entity]; card != nil {
		return *card
	}
	return Card{Entity: entity}
}

// Tidy drops the charts, and later the cards, that are neither needed nor recently used.
func (c *Cabinet) Tidy(now int64, needed func(event.Entity) bool) {
	for entity, card := range c.cards {
		idle := time.Duration(now-card.Used) * time.Millisecond
		if idle < keepChart || needed(entity) {
			continue
		}
		if card.Followed {
			card.Followed, card.Retired = false, true
			delete(c.tray, entity)
			c.store.Delete(chartKey(entity))
			c.store.Delete(orderKey(entity))
		}
		if idle >= keepCard {
			delete(c.cards, entity)
		}
	}
}
