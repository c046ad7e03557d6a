package cases

import (
	"math/rand/v2"
	"slices"
	"strings"

	"lifeboat/internal/format/sorted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// Every row of a family rests on all its chains. A donation can have thousands of bags, and merges that were undone can tie
// thousands of patients. So a long list of chains is stored once, and the rows name it.

const (
	// chainsPrefix is followed by a family's head and a zero byte.
	chainsPrefix = "chains/"
	// mostChainsInARow is the longest list that each row has a copy of.
	mostChainsInARow = 64
	// mostChainsInHand bounds those that a reader of rows remembers.
	mostChainsInHand = 1 << 18
)

// newRow gives what the rows of a family have in common. It is told of any chains that they rest on besides the family's.
func (to items) newRow(chains, others []event.Entity) Row {
	row := Row{Chains: slices.Concat(chains, others), Edition: rand.Uint64()}
	if len(row.Chains) > mostChainsInARow {
		row.ChainsAt = chainsPrefix + headOf(chains) + "\x00"
		to[row.ChainsAt], row.Chains = pack.Encode(row.Chains), nil
	}
	return row
}

// A scanner has items in order of key.
type scanner interface {
	Scan(prefix string, visit func(key string, value []byte) error) error
}

// Scan implements scanner.
func (to items) Scan(prefix string, visit func(key string, value []byte) error) error {
	var keys []string
	for key := range to {
		if strings.HasPrefix(key, prefix) {
			keys = append(keys, key)
		}
	}
	slices.Sort(keys)
	for _, key := range keys {
		if err := visit(key, to[key]); err != nil {
			return err
		}
	}
	return nil
}

// scanRows visits the rows under a prefix, each with its chains. Those of one family may share that list.
func scanRows(stored scanner, prefix string, inReview InReview, visit func(*Row) error) error {
	inHand, chains := map[string]*Row{}, 0
	return scan(stored, prefix, func(_ string, row *Row) error {
		if row.ChainsAt == "" {
			row.InReview = inReview.Names(row.Chains...)
			return visit(row)
		}
		if inHand[row.ChainsAt] == nil {
			if chains > mostChainsInHand {
				inHand, chains = map[string]*Row{}, 0
			}
			err := scan(stored, row.ChainsAt, func(_ string, all *[]event.Entity) error {
				inHand[row.ChainsAt] = &Row{Chains: *all, InReview: inReview.Names(*all...)}
				chains += len(*all)
				return nil
			})
			if err != nil {
				return err
			}
		}
		shared := inHand[row.ChainsAt]
		if shared == nil {
			return sorted.ErrDamaged
		}
		row.Chains, row.InReview = shared.Chains, shared.InReview
		return visit(row)
	})
}
