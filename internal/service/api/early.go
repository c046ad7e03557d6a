package api

import (
	"cmp"
	"context"
	"errors"
	"time"

	"lifeboat/internal/clinic/abridge"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// early is what a chart rests on, if it and all that are merged with it have what care needs. It is nil otherwise,
// and if they have everything.
func (read reading) early(of event.Entity) (early *server.Early) {
	writtenOff := false
	for entity, c := range read {
		switch {
		case entity != of && record.TypeOf(entity) != record.TypeOf(of):
		case !c.Standing.Unsettled():
			writtenOff = writtenOff || c.MayLack || c.Standing.Missing > 0
		case c.Early == nil:
			return nil
		case early == nil:
			early = new(*c.Early)
		default:
			early.WrittenOff = early.WrittenOff || c.Early.WrittenOff
			early.FromSnapshot += c.Early.FromSnapshot
			early.LargeMissing += c.Early.LargeMissing
			if c.Early.Since.After(early.Since) {
				early.Since = c.Early.Since
			}
		}
	}
	if early != nil && writtenOff {
		early.WrittenOff = true
	}
	return early
}

// inUse reports whether the chart is that of a patient in care or a unit in stock, going by the records that are here.
func (c *chart) inUse() bool {
	return c.Records > 0 && (c.Patient != nil && c.Patient.InCare() || c.Unit != nil && c.Unit.InStock())
}

// leftSince reports whether the patient died or was discharged after a time. Staff still need that chart, for the paperwork.
func (c *chart) leftSince(since time.Time) bool {
	if since.IsZero() || c.Patient == nil || len(c.Patient.Stays) == 0 {
		return false
	}
	discharge := c.Patient.LastStay.Discharge
	return discharge != nil && discharge.At() >= since.UnixMilli()
}

// narrow limits an early chart, and the doubt about it, to what it rests on.
func (c *chart) narrow(doubt record.Doubt) record.Doubt {
	doubt.Gaps = c.Early.WrittenOff
	if c.Early.Since.IsZero() {
		doubt.Rebuilding = false
		doubt.Unheard = cmp.Or(doubt.Unheard, -1)
		return doubt
	}
	doubt.Since = c.Early.Since.UnixMilli()
	return doubt
}

// errStillLacking ends the fold of a chart in use that would be refused again.
var errStillLacking = errors.New("the chart still lacks what care needs")

// unlessLacking has a fold stop as soon as the chart's own chain shows that it cannot be given yet. To fold a long chart
// at every try would take a core from the rebuild that the reader is waiting for.
func (a *api) unlessLacking(
	ctx context.Context, c *chart, readChain func(event.Entity) ([]event.Entry, error), read reading, allowance *abridge.Allowance,
) func(event.Entity) ([]event.Entry, error) {
	return func(e event.Entity) ([]event.Entry, error) {
		entries, err := readChain(e)
		own := read[e]
		lacking := e == c.Entity && own.Standing.State == server.Rebuilding && own.Early == nil
		fullerReadMayDo := c.undecoded && !c.complete && !c.inFull || allowance.Omitted(record.TypeOf(e)) > 0
		if err != nil || !lacking || fullerReadMayDo {
			return entries, err
		}
		c.mark, c.Early = markOf(own.Standing), nil
		return nil, cmp.Or(a.hurry(ctx, c, read), errStillLacking)
	}
}

// hurry has the server fetch first what a chart lacks. Its essentials come first, since they say whether it is in use.
func (a *api) hurry(ctx context.Context, c *chart, read reading) error {
	whole := c.Records > 0 && !c.inUse()
	return a.peek(ctx, func(s *server.Server) {
		for entity, part := range read {
			switch {
			case !part.Standing.Unsettled() || record.TypeOf(entity) != record.TypeOf(c.Entity):
			case whole:
				s.Hurry(entity, true)
			default:
				s.HurryInUse(entity, part)
			}
		}
	})
}
