package chartcache

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/blood"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
)

// Kin gives the entities with records whose charts must be read with one's. See clinic.Index.
func (c *Cache) Kin(entity event.Entity) []event.Entity {
	return slices.DeleteFunc(slices.Clone(c.kin().Kin(entity)), func(one event.Entity) bool { return !c.hasRecords(one) })
}

// kin makes the index when it is first wanted, so that opening the cache need not wait for it.
func (c *Cache) kin() *clinic.Index {
	if c.index == nil {
		c.index = &clinic.Index{}
		for entity := range c.cards {
			c.index.Add(entity)
		}
	}
	return c.index
}

// hasRecords is false of a key that was only looked up.
func (c *Cache) hasRecords(entity event.Entity) bool {
	card := c.cards[entity]
	return card != nil && card.Met
}

// Find gives the cards of the patients who have every word of some text, however either is accented or spelt.
// A patient has one card, and the one that the text names comes first.
func (c *Cache) Find(text string) []Card {
	words := identity.SearchWords(text)
	wanted := record.KeyOf(text)
	byBand := map[string]Card{}
	for entity, card := range c.cards {
		if record.TypeOf(entity) != record.PatientType {
			continue
		}
		label := identity.SearchText([]string{entity.Key}, card.Name, card.Alias)
		if slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(label, word) }) || !c.hasRecords(entity) {
			continue
		}
		band := record.KeyOf(entity.Key)
		if other, met := byBand[band]; !met || betterCard(*card, other) {
			byBand[band] = *card
		}
	}
	for band, survivor := range c.read.MergedInto {
		_, hasSurvivor := byBand[survivor]
		if hasSurvivor && band != wanted {
			delete(byBand, band)
		}
	}
	if _, exact := byBand[wanted]; exact {
		delete(byBand, c.read.MergedInto[wanted])
	}
	var found []Card
	if exact, ok := byBand[wanted]; ok {
		found = append(found, exact)
		delete(byBand, wanted)
	}
	return append(found, slices.SortedFunc(maps.Values(byBand), func(a, b Card) int { return cmp.Compare(a.Entity.Key, b.Entity.Key) })...)
}

// DonationsEnding gives the donation numbers that end in some digits, in order.
func (c *Cache) DonationsEnding(digits string) (numbers []string) {
	for entity := range c.cards {
		if record.TypeOf(entity) == record.UnitType && c.hasRecords(entity) {
			if number := blood.DonationOf(entity.Key); strings.HasSuffix(number, digits) {
				numbers = append(numbers, number)
			}
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// betterCard chooses between the spellings of one wristband: the one with a name, and then the first in order.
func betterCard(card, other Card) bool {
	named := card.Name+card.Alias != ""
	if named != (other.Name+other.Alias != "") {
		return named
	}
	return card.Entity.Key < other.Entity.Key
}
