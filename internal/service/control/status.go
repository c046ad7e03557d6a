package control

import (
	"context"
	"errors"
	"slices"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/serverhost"
)

const (
	roleCommand     command[struct{}, serverhost.Role] = "/role"
	statusCommand   command[struct{}, Status]          = "/status"
	exposureCommand command[struct{}, server.Exposure] = "/exposure"
)

// The states of a server that cannot vouch for the history.
const (
	Spare      server.State = "spare"       // it follows another
	Standby    server.State = "standby"     // it has no records, and waits until phones need it
	DiskFailed server.State = "disk-failed" // it can make nothing durable
)

// Status is where a server stands, and what part it plays.
type Status struct {
	server.Status
	Zone       string                `json:"zone,omitempty"` // the site's time zone, once it has one
	Role       serverhost.Role       `json:"role"`
	Servers    []KnownServer         `json:"servers"`
	Standbys   []server.Standby      `json:"standbys"`
	Rehearsals serverhost.Rehearsals `json:"rehearsals"`
	// InMemory is where a server whose disk has failed would stand, if all that it has were durable.
	InMemory *server.Status `json:"in_memory,omitempty"`
}

// Role asks what part the server plays. It is answered at once, even by a server that is still starting.
func (c *Client) Role(ctx context.Context) (serverhost.Role, error) {
	return roleCommand.call(ctx, c, struct{}{})
}

func (h handlers) role(context.Context, struct{}) (serverhost.Role, error) {
	return h.backend.Role(), nil
}

// Status asks where the server stands.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return statusCommand.call(ctx, c, struct{}{})
}

func (h handlers) status(ctx context.Context, _ struct{}) (Status, error) {
	status, err := StatusOf(ctx, h.backend)
	if errors.Is(err, serverhost.ErrDiskFull) {
		status.Role.DiskError = err.Error()
		status.State = DiskFailed
		status.Unheard = []string{}
		err = h.backend.Peek(ctx, func(s *server.Server) { status.InMemory = new(s.Status()) })
	}
	return status, err
}

// StatusOf is the status of a server in this process, which may be a spare.
func StatusOf(ctx context.Context, backend Backend) (Status, error) {
	status, err := query(ctx, backend, func(s *server.Server) Status {
		return Status{Status: s.Status(), Zone: s.Roster().Setting(roster.SettingZone), Servers: knownServers(s), Standbys: s.Standbys()}
	})
	status.Role = backend.Role()
	status.Rehearsals = rehearsalsOf(backend)
	for i, m := range status.Mirrors {
		status.Mirrors[i].Spare = slices.Contains(status.Role.SpareKeys, m.Key)
	}
	locked := errors.Is(err, serverhost.ErrLocked)
	if locked && status.Role.Standby == nil { // like a blank server, it has nothing to show until a phone comes
		status.State = server.Rebuilding
		status.Unheard = []string{}
		return status, nil
	}
	if locked || errors.Is(err, serverhost.ErrStandby) {
		status.State = Standby
		status.Unheard = []string{}
		return status, nil
	}
	if errors.Is(err, serverhost.ErrSpare) {
		status.State = Spare
		status.Unheard = []string{}
		err = nil
		if host, running := backend.(*serverhost.Host); running && status.Role.Mirror && status.Role.DiskError == "" { // a disk may hang
			err = host.WithRoster(ctx, func(r *roster.Roster, _ time.Time) { status.Zone = r.Setting(roster.SettingZone) })
		}
		if status.Role.Copy != nil {
			status.Events = status.Role.Copy.Entries
		}
	}
	return status, err
}

// Exposure asks what would be lost if the server died now.
func (c *Client) Exposure(ctx context.Context) (server.Exposure, error) {
	return exposureCommand.call(ctx, c, struct{}{})
}

func (h handlers) exposure(ctx context.Context, _ struct{}) (server.Exposure, error) {
	return query(ctx, h.backend, (*server.Server).Exposure)
}
