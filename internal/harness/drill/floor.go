package drill

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"lifeboat/internal/harness/drill/stage"
	"lifeboat/internal/harness/drill/workload"
)

const (
	// xzWindow is how far back xz -6 looks.
	xzWindow = 8 << 20
	// exactUpTo is the most text that is compressed whole unless the user asks: xz takes a minute for each 100 MB.
	exactUpTo = 3 * xzWindow
	// sampleWithin bounds how far into the lines the sample starts, since all before it must be generated.
	sampleWithin = 100 << 20
)

// setFloors gives each rebuild its reference size: that of the lines which awake phones held.
func (d *drill) setFloors(ctx context.Context, servers []*stage.Server, rebuilds []Rebuild) error {
	mbitS := 0.0
	for _, c := range d.Scenario.Channels {
		mbitS += c.MbitS
		if c.MbitS == 0 {
			mbitS = 0
			break
		}
	}
	for i, server := range servers {
		held, count, bytes := server.Gauge.Lines()
		rebuilds[i].Events = count
		if count == 0 {
			continue
		}
		lines := slice(workload.Filter(d.input.source, func(e workload.Event) bool { return e.Line < len(held) && held[e.Line] }), 0, bytes)
		estimated := bytes > exactUpTo && !d.ExactFloor
		size, err := referenceSize(ctx, lines, bytes, estimated, d.Site)
		if errors.Is(err, workload.ErrNoXZ) {
			d.stage.Note("the report has no floor: %v", err)
			return nil
		} else if err != nil {
			return err
		}
		rebuilds[i].SetFloor(size, estimated, mbitS)
	}
	return nil
}

// ReferenceSize is the reference size of lines that have so many bytes. For many, it is an estimate.
func ReferenceSize(ctx context.Context, lines workload.Source, bytes int64) (int64, error) {
	return referenceSize(ctx, slice(lines, 0, bytes), bytes, bytes > exactUpTo, "")
}

// referenceSize compresses the lines, or estimates that from what one more window of them adds once xz has a full
// window behind it. The size of a sample by itself would be too large, and so flatter every ratio.
func referenceSize(ctx context.Context, lines workload.Source, bytes int64, estimate bool, cache string) (int64, error) {
	if !estimate {
		return workload.ReferenceSize(ctx, lines, cache)
	}
	var sizes [2]int64
	from := min(sampleWithin, bytes/2-xzWindow)
	group, ctx := errgroup.WithContext(ctx)
	for i := range sizes {
		group.Go(func() (err error) {
			sizes[i], err = workload.ReferenceSize(ctx, slice(lines, from, from+int64(i+1)*xzWindow), cache)
			return err
		})
	}
	err := group.Wait()
	return sizes[0] + (sizes[1]-sizes[0])*(bytes-xzWindow)/xzWindow, err
}

// slice is the lines that start from one byte of the text up to another.
func slice(lines workload.Source, from, to int64) workload.Source {
	return func(yield func(workload.Event, error) bool) {
		at := int64(0)
		for e, err := range lines {
			if (at >= from || err != nil) && !yield(e, err) {
				return
			}
			at += int64(len(e.Text)) + 1
			if at >= to {
				return
			}
		}
	}
}
