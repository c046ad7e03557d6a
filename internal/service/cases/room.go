package cases

import (
	"context"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/api/bound"
)

// lightWork is the memory that a request may use without asking for room.
const lightWork = 4 << 20

// hold finds room for a request's work, unless that is light. It is told of all the memory so far.
func hold(ctx context.Context, bytes int64) error {
	if bytes <= lightWork {
		return nil
	}
	return bound.Hold(ctx, bytes)
}

// holding gives a reader for one fold that a request makes for itself. It finds room for what has been read, and for the state that
// will be made of it. It asks for that of a chart's kin before it reads the first, since many requests that each
// had a part of what they need could keep each other from the rest.
func holding(ctx context.Context, read event.ChartReader, kin KinFinder) event.ChartReader {
	var weight, expected int64
	return func(entity event.Entity, thin event.Thinner) ([]event.Entry, error) {
		if weight == 0 {
			chains, err := kin(entity)
			if err != nil {
				return nil, err
			}
			expected = 2 * abridge.ChainWeight * int64(len(chains))
		}
		entries, err := read(entity, thin)
		if err != nil {
			return nil, err
		}
		weight += abridge.ChainWeight + abridge.StateWeight(entries)
		for i := range entries {
			weight += int64(entries[i].Weight())
		}
		return entries, hold(ctx, max(weight, expected))
	}
}
