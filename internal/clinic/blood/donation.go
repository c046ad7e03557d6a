package blood

import (
	"cmp"
	"maps"
	"slices"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/phrase"
)

// A bag is one real unit: the records of its own label, and of every label that was a slip for it.
type bag struct {
	label
	key      string // its own label, as that was written
	chains   record.Chains
	own      record.History // the records of its own label that say where it is
	received bool
	isWhole  bool // its label is
	// group and product are those of the last receipts under its own label.
	group, product string

	slips      []*bag // the labels that are taken for this one
	candidates []*bag // if this label fits several bags, and so is taken for none, those bags
	claimants  []*bag // the labels that have this bag among their candidates
	twins      []twin

	folded     *Unit // see state
	contents   contents
	hasReceipt *bool // see neverReceived
}

// A donation is the bags that share a donation number.
type donation []*bag

// donation reads every label of a key's donation, and decides which are one bag. The label that was asked for is
// placed too, though nothing may have been written on it yet.
func (s Site) donation(key string) (donation, error) {
	read := record.Chains{}
	if _, err := record.Site(s).ReadKin(read, event.Entity{Type: record.UnitType, Key: key}); err != nil {
		return nil, err
	}
	var d donation
	for _, next := range labelsIn(read) {
		d = d.place(next)
	}
	d.pairTwins()
	return d, nil
}

// Chains gives the chains of each bag of a key's donation, by the bag's own label.
func (s Site) Chains(key string) (map[string]record.Chains, error) {
	d, err := s.donation(key)
	bags := map[string]record.Chains{}
	for _, b := range d {
		bags[b.key] = b.chains
	}
	return bags, err
}

// labelsIn makes a bag of each label. The likeliest to be a real bag's come first.
func labelsIn(read record.Chains) (labels []*bag) {
	byCode := map[string]*bag{}
	for _, entity := range read.Entities() {
		l := labelOf(entity.Key)
		if byCode[l.code] == nil {
			byCode[l.code] = &bag{label: l, key: entity.Key, isWhole: l.whole(), chains: record.Chains{}}
			labels = append(labels, byCode[l.code])
		}
		byCode[l.code].chains[entity] = read[entity]
	}
	for _, b := range labels {
		b.readOwn()
	}
	slices.SortStableFunc(labels, func(a, b *bag) int { return cmp.Compare(b.likelihood(), a.likelihood()) })
	return labels
}

// readOwn takes a label's contents from its receipts, and its spelling from the first of them or of its other records.
func (b *bag) readOwn() {
	all := b.chains.Together()
	receipts := all.Of(record.KindBloodReceive)
	b.own = all.Of(record.CustodyKinds...)
	for _, r := range receipts {
		b.received = true
		b.group = cmp.Or(groupOf(r), b.group)
		b.product = cmp.Or(productOf(r), b.product)
	}
	for _, r := range slices.Concat(receipts, all) {
		if i := slices.IndexFunc(r.Entities, func(e event.Entity) bool { return b.chains[e] != nil }); i >= 0 {
			b.key = r.Entities[i].Key
			return
		}
	}
}

// likelihood ranks a label that was received over one that was only used, and then a whole one over any other.
func (b *bag) likelihood() (rank int) {
	for _, holds := range []bool{b.received, len(b.own) > 0, b.isWhole} {
		rank *= 2
		if holds {
			rank++
		}
	}
	return rank
}

// place adds a label to the bag that it must be, or else as a bag of its own.
func (d donation) place(next *bag) donation {
	candidates := slices.DeleteFunc(slices.Clone(record.Head(d, record.LeastReach)), func(b *bag) bool { return !next.couldBe(b) })
	nearest := slices.DeleteFunc(slices.Clone(candidates), func(b *bag) bool { return !next.near(b.label) })
	if len(nearest) > 0 {
		candidates = nearest
	}
	if len(candidates) == 1 {
		candidates[0].slips = append(candidates[0].slips, next)
		maps.Copy(candidates[0].chains, next.chains)
		return d
	}
	next.candidates = candidates
	for _, b := range candidates {
		b.claimants = append(b.claimants, next)
	}
	return append(d, next)
}

// couldBe reports whether a label may be a slip for a bag. Until a label is received it may be any bag that was.
// Receiving it under a whole product code, or with other contents, says that it is another.
func (b *bag) couldBe(other *bag) bool {
	switch {
	case len(other.candidates) > 0 || len(other.own) == 0:
		return false
	case b.received:
		unstated := b.product == "" || other.product == ""
		return !b.isWhole && (b.product == other.product || unstated && b.near(other.label))
	case other.received:
		return true
	}
	return !b.isWhole || b.near(other.label)
}

// holding gives the bag that a key is taken for.
func (d donation) holding(key string) *bag {
	entity := event.Entity{Type: record.UnitType, Key: key}
	return d[slices.IndexFunc(d, func(b *bag) bool {
		_, has := b.chains[entity]
		return has
	})]
}

// keys gives the bag's labels that have records, as they were written.
func (b *bag) keys() (keys []string) {
	for _, entity := range b.chains.Entities() {
		if len(b.chains[entity]) > 0 {
			keys = append(keys, entity.Key)
		}
	}
	return slices.Compact(keys)
}

// inWords gives words such as "G123498654321-E0336V00 (O- red cells)".
func (b *bag) inWords() phrase.Phrase {
	return phrase.Join(" ", b.key, phrase.Bracketed(phrase.Join(" ", b.group, productInWords(b.product))))
}

func inWords(bags []*bag) phrase.Phrase {
	var each []phrase.Phrase
	for _, b := range bags {
		each = append(each, b.inWords())
	}
	return phrase.List(phrase.Or, each)
}

// doubtfulLabels raises the records whose label was not the bag's, and was not merely short for it either.
func doubtfulLabels(in *record.Inbox, b *bag) {
	for _, slip := range b.slips {
		if len(slip.own) > 0 && !slip.shortFor(b.label) && !b.shortFor(slip.label) {
			in.Raise(record.AlertLabel, phrase.Say("alert.labelSlip", "label", slip.key, "unit", b.inWords()), slip.own, Describe)
		}
	}
	if len(b.candidates) > 0 && len(b.own) > 0 {
		in.Raise(record.AlertLabel, phrase.Say("alert.labelCouldBe", "label", b.key, "units", inWords(b.candidates)), b.own, Describe)
	}
}

// maybeUsed gives the records that took a bag out of stock under a label that could be this one's.
func (b *bag) maybeUsed() (words []phrase.Phrase) {
	for _, claimant := range b.claimants {
		words = append(words, claimant.usesInWords()...)
	}
	return words
}

func (b *bag) usesInWords() (words []phrase.Phrase) {
	for _, r := range b.own.Of(record.KindTransfusion, record.KindBloodDiscard) {
		words = append(words, phrase.Say("label.usedUnder", "use", whose(r), "label", b.key))
	}
	return words
}
