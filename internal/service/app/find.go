package app

import (
	"cmp"
	"slices"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/words"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
	"lifeboat/internal/service/app/chartcache"
)

// A Match is a patient of any ward.
type Match struct {
	Key  string `json:"key"`
	Name string `json:"name"`
	Ward string `json:"ward"`
	// Left says that they are no longer in care. Discharged says how, if this phone has that record.
	Left       bool   `json:"left,omitempty"`
	Discharged string `json:"discharged,omitempty"`
}

func matchOf(card chartcache.Card) Match {
	return Match{Key: card.Entity.Key, Name: cmp.Or(card.Name, card.Alias), Ward: card.Ward}
}

// Found is what some text finds.
type Found struct {
	Lacks   phrase.Phrase `json:"lacks"` // how it may be out of date, if it may
	Matches []Match       `json:"matches"`
	More    int           `json:"more"`  // how many others match
	Exact   bool          `json:"exact"` // the text is the first match's wristband
	Units   []Bag         `json:"units"` // if the text is a donation number
	// Twin is a second wristband that looks the same as the first match's, in another alphabet.
	Twin string `json:"twin,omitempty"`
}

// find is search for the screens, which must also say if a name may be missing.
func (a *App) find(text string) Found {
	found := a.search(text)
	var charts []event.Entity
	for _, match := range found.Matches {
		charts = append(append(charts, patient(match.Key)), a.files().Kin(patient(match.Key))...)
	}
	if a.relabelPosted(charts) {
		found = a.search(text)
	}
	if a.glanceAt(charts) {
		found.Lacks = withCaution(phrase.Say("board.catchingUp"), found.Lacks)
	}
	if found.Exact || len(found.Units) > 0 {
		return found
	}
	if n := a.lackedNames(len(found.Matches) == 0); n > 0 && a.chartsBehind(a.host.Status()) == 0 { // or it says that it is behind already
		found.Lacks = phrase.Join(" ", found.Lacks, phrase.Say("board.behind", "count", n))
	}
	return found
}

// search looks for patients by wristband, name or alias, and for blood by its donation number.
func (a *App) search(text string) Found {
	const most = 30
	cards := a.files().Find(text)
	isWristband := func(cards []chartcache.Card, key string) bool {
		return len(cards) > 0 && record.KeyOf(cards[0].Entity.Key) == record.KeyOf(key)
	}
	exact, twinKey := isWristband(cards, text), ""
	for _, twin := range slices.CompactFunc(identity.Lookalikes(a.files().Kin, text), clinic.AreKin) {
		switch others := a.files().Find(twin.Key); {
		case !isWristband(others, twin.Key):
		case exact:
			cards = slices.Insert(cards, 1, others[0])
			twinKey = others[0].Entity.Key
		default:
			cards, exact = others, true
		}
	}
	found := Found{Matches: []Match{}, Twin: twinKey, More: max(len(cards)-most, 0)}
	for _, card := range cards[:len(cards)-found.More] {
		found.Matches = append(found.Matches, a.withOutcome(card))
	}
	found.Exact = exact
	found.Units = a.unitsNamed(text)
	engine := a.host.Status()
	found.Lacks = a.boardLacks(engine)
	for _, bag := range found.Units {
		if slices.ContainsFunc(bag.Chains, a.files().Behind) {
			a.fetch(bag.Chains)
			found.Lacks = partOfUnit
		}
	}
	return found
}

// unitsNamed gives the units of the donation that some text names or, failing that, of those whose numbers end in it.
// Only a search goes by the last digits. A form needs the whole number.
func (a *App) unitsNamed(text string) []Bag {
	const fewestDigits, mostDonations = 4, 30
	bags, _ := a.donation(text) // most text is no donation number
	digits := record.KeyOf(text)
	if len(bags) > 0 || len(digits) < fewestDigits || !words.Only(digits, words.Digits) {
		return bags
	}
	for _, number := range record.Head(a.files().DonationsEnding(digits), mostDonations) {
		some, _ := a.donation(number) // it has records, so it is a number
		bags = append(bags, some...)
	}
	return bags
}

// withOutcome gives a card's match, with what the phone knows of how the patient's stay ended.
func (a *App) withOutcome(card chartcache.Card) Match {
	match := matchOf(card)
	if a.files().HasLeft(card.Entity) {
		match.Ward, match.Left = "", true
	} else if card.Ward == "" {
		who, _ := a.site().Find(match.Key) // reading the chart cache cannot fail
		if !who.InCare() {
			match.Left, match.Discharged = who.Discharged != "" || card.Placed.Seq != 0 && a.files().Finished(card.Entity), who.Discharged
		}
	}
	return match
}
