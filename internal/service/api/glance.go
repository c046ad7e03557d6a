package api

import (
	"context"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

// One fold glances at charts of up to the first size, and at up to the second in all. Others must find room.
const (
	mostGlancedAtOnce = 64 << 10
	mostGlanced       = 4 << 20
)

// A glancer reads the charts that a fold only consults, such as a patient's blood units, with one turn on the server's
// thread for them all. It takes that turn at the first, so they are no older than the chart that names them.
type glancer struct {
	glance server.Glance
	bytes  int64
}

// read fails for a chart that must be read in the usual way.
func (g *glancer) read(ctx context.Context, a *api, e event.Entity) ([]event.Entry, bool) {
	if g.glance.Read == nil {
		var glance server.Glance
		if a.peek(ctx, func(s *server.Server) { glance = s.Glance() }) != nil {
			return nil, false
		}
		g.glance = glance
	}
	size := g.glance.Weight(e)
	if size > mostGlancedAtOnce || g.bytes+size > mostGlanced || ctx.Err() != nil {
		return nil, false
	}
	g.bytes += size
	return g.glance.Read(e)
}
