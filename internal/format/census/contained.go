package census

import (
	"errors"
	"slices"

	"lifeboat/internal/model/contain"
	"lifeboat/internal/model/event"
)

// Contained is a Care whose panics harm no other chart. The chart that caused one counts as in use in every ward, and
// nothing is left out of it.
type Contained struct{ Care }

// NewJudge implements Care.
func (c Contained) NewJudge() Judge { return containedJudge{c.Care.NewJudge()} }

type containedJudge struct{ Judge }

func (j containedJudge) Use(entity event.Entity, history History) (use Use, _ error) {
	err := contain.Call(func() (err error) {
		use, err = j.Judge.Use(entity, history)
		return err
	})
	if errors.Is(err, contain.ErrPanic) {
		return Use{Charts: []event.Entity{entity}}, nil
	}
	return use, err
}

// Keep implements Care.
func (c Contained) Keep(entity event.Entity, history []event.Entry, recent int) (keep []bool) {
	defer func() {
		if recover() != nil {
			keep = slices.Repeat([]bool{true}, len(history))
		}
	}()
	return c.Care.Keep(entity, history, recent)
}

// Carry implements Care.
func (c Contained) Carry(entity event.Entity, history []event.Entry, inUse bool) (carry []bool) {
	defer func() {
		if recover() != nil {
			carry = slices.Repeat([]bool{true}, len(history))
		}
	}()
	return c.Care.Carry(entity, history, inUse)
}
