package control

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/link"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/export"
)

const (
	mirrorAddressesCommand command[[]string, struct{}] = "/mirror-addresses"
	diskExportCommand      command[string, struct{}]   = "/disk-export"
)

// mostMirrorAddresses bounds the calls that a server keeps up.
const mostMirrorAddresses = 4

// A Mirror is a backend whose role may be to copy another server.
type Mirror interface {
	ReadCopy(ctx context.Context, use func(serverhost.MirrorCopy) error) error
	LogReadingOfCopy(ctx context.Context, action access.Action, detail string) error
	LogExportOfDisk(ctx context.Context, format string) error
}

// AsMirror gives a backend as a Mirror, if it is running as one.
func AsMirror(backend Backend) (Mirror, bool) {
	mirror, running := backend.(Mirror)
	return mirror, running && backend.Role().Mirror
}

// WithRecords has use read a server's records. On a mirror they are its own copy, so headquarters has them even when the site is
// out of reach.
func WithRecords(ctx context.Context, backend Backend, index *cases.Index, use func(Backend, *cases.Index) error) error {
	mirror, is := AsMirror(backend)
	if !is {
		return use(backend, index)
	}
	return mirror.ReadCopy(ctx, func(held serverhost.MirrorCopy) error {
		index := cases.NewIndex(held, held.Summaries, slog.New(slog.DiscardHandler))
		defer index.Save()
		return use(held, index)
	})
}

// ReportFromMirror counts a day from a mirror's own copy.
func ReportFromMirror(ctx context.Context, mirror Backend, day string) (report cases.Report, err error) {
	err = WithRecords(ctx, mirror, nil, func(_ Backend, index *cases.Index) error {
		report, err = index.Report(ctx, day, time.Time{})
		return err
	})
	return report, err
}

// LogArrival logs a request whose rule asks for that, on a leader or a mirror.
func LogArrival(ctx context.Context, backend Backend, action access.Action, path string) error {
	if mirror, is := AsMirror(backend); is {
		return mirror.LogReadingOfCopy(ctx, action, path)
	}
	return backend.Peek(ctx, func(s *server.Server) { s.LogReading(action, event.Entity{}, path) })
}

// LogExportOfDisk tells a spare or a mirror that its disk is about to be exported in some format, which is done without it.
func (c *Client) LogExportOfDisk(ctx context.Context, format string) error {
	_, err := diskExportCommand.call(ctx, c, format)
	return err
}

func (h handlers) logExportOfDisk(ctx context.Context, name string) (struct{}, error) {
	format, err := export.ParseFormat(name)
	if follower, running := h.backend.(Mirror); running && err == nil {
		err = follower.LogExportOfDisk(ctx, format.Extension)
	}
	return struct{}{}, err
}

// SetMirrorAddresses has whichever server leads call the mirrors at some addresses, and no others.
func (c *Client) SetMirrorAddresses(ctx context.Context, addresses []string) error {
	_, err := mirrorAddressesCommand.call(ctx, c, addresses)
	return err
}

func (h handlers) setMirrorAddresses(ctx context.Context, addresses []string) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return SetMirrorAddressesOn(s, addresses) })
}

// SetMirrorAddressesOn is Client.SetMirrorAddresses for a server in this process.
func SetMirrorAddressesOn(s *server.Server, addresses []string) error {
	var urls []string
	for _, address := range addresses {
		if address = strings.TrimSpace(address); !strings.Contains(address, "://") {
			address = "https://" + address
		}
		url, err := link.CleanURL(address)
		if err != nil {
			return err
		}
		if !slices.Contains(urls, url) {
			urls = append(urls, url)
		}
	}
	if len(urls) > mostMirrorAddresses {
		return fmt.Errorf("a site calls at most %d mirrors", mostMirrorAddresses)
	}
	return s.Set(roster.SettingMirrors, strings.Join(urls, " "))
}
