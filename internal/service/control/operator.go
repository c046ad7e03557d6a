package control

import (
	"context"
	"errors"
	"time"
	"unicode/utf8"

	"lifeboat/internal/core/server"
	"lifeboat/internal/model/event"
)

const (
	inviteCommand   command[server.Slip, string]    = "/invite"
	revokeCommand   command[[]string, struct{}]     = "/revoke"
	writeOffCommand command[writeOffArgs, struct{}] = "/write-off"

	unheardCommand       command[time.Duration, []server.UnheardPhone] = "/unheard"
	slipsCommand         command[struct{}, []server.Slip]              = "/slips"
	cancelSlipCommand    command[string, struct{}]                     = "/cancel-slip"
	confirmRosterCommand command[struct{}, struct{}]                   = "/confirm-roster"
)

// Invite is MakeSlip for a carer's phone. With override, the enrolment does not wait for other phones to hold it.
func (c *Client) Invite(ctx context.Context, name, ward string, override bool) (link string, err error) {
	return c.MakeSlip(ctx, server.Slip{Name: name, Ward: ward, Override: override})
}

// MakeSlip returns a one-use join link.
func (c *Client) MakeSlip(ctx context.Context, slip server.Slip) (link string, err error) {
	if !utf8.ValidString(slip.Name + slip.Ward) { // JSON would mangle it before the server could refuse it
		return "", errors.New("a name or a ward must be UTF-8 text")
	}
	return inviteCommand.call(ctx, c, slip)
}

func (h handlers) invite(ctx context.Context, slip server.Slip) (link string, err error) {
	_, err = change(ctx, h.backend, func(s *server.Server) error {
		invitation, err := s.MakeSlip(slip)
		link = invitation.Link()
		return err
	})
	return link, err
}

// Slips lists the server's unused invitations.
func (c *Client) Slips(ctx context.Context) ([]server.Slip, error) {
	return slipsCommand.call(ctx, c, struct{}{})
}

func (h handlers) slips(ctx context.Context, _ struct{}) (slips []server.Slip, errSlips error) {
	err := h.backend.Do(ctx, func(s *server.Server) { slips, errSlips = s.Slips() })
	return slips, errors.Join(err, errSlips)
}

// CancelSlip kills the unused invitation in a name.
func (c *Client) CancelSlip(ctx context.Context, name string) error {
	_, err := cancelSlipCommand.call(ctx, c, name)
	return err
}

func (h handlers) cancelSlip(ctx context.Context, name string) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.CancelSlip(name) })
}

// ConfirmRoster gives the operator's word that the roster has every phone of the site.
func (c *Client) ConfirmRoster(ctx context.Context) error {
	_, err := confirmRosterCommand.call(ctx, c, struct{}{})
	return err
}

func (h handlers) confirmRoster(ctx context.Context, _ struct{}) (struct{}, error) {
	return change(ctx, h.backend, (*server.Server).ConfirmRoster)
}

// Revoke shuts some phones out for good.
func (c *Client) Revoke(ctx context.Context, names ...string) error {
	_, err := revokeCommand.call(ctx, c, names)
	return err
}

func (h handlers) revoke(ctx context.Context, names []string) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error { return s.Revoke(names...) })
}

// writeOffArgs names phones or a gap.
type writeOffArgs struct {
	Phones []string
	Gap    event.Spans
	Off    bool
}

// WriteOffPhone stops the roll call waiting for a phone, or starts it again.
func (c *Client) WriteOffPhone(ctx context.Context, name string, off bool) error {
	return c.WriteOffPhones(ctx, []string{name}, off)
}

// WriteOffPhones is WriteOffPhone for several, in one act.
func (c *Client) WriteOffPhones(ctx context.Context, names []string, off bool) error {
	if len(names) == 0 {
		return errors.New("name the phones to write off")
	}
	_, err := writeOffCommand.call(ctx, c, writeOffArgs{Phones: names, Off: off})
	return err
}

// Unheard lists the phones that the roll call is waiting for, and that have been silent for at least some time.
func (c *Client) Unheard(ctx context.Context, silentFor time.Duration) ([]server.UnheardPhone, error) {
	return unheardCommand.call(ctx, c, silentFor)
}

func (h handlers) unheard(ctx context.Context, silentFor time.Duration) (phones []server.UnheardPhone, err error) {
	_, err = change(ctx, h.backend, func(s *server.Server) (err error) {
		phones, err = s.UnheardPhones(silentFor)
		return err
	})
	return phones, err
}

// WriteOffGap stops missing positions from holding the site in the gaps state, or undoes that.
// A nil gap stands for every position.
func (c *Client) WriteOffGap(ctx context.Context, gap event.Spans, off bool) error {
	_, err := writeOffCommand.call(ctx, c, writeOffArgs{Gap: gap, Off: off})
	return err
}

func (h handlers) writeOff(ctx context.Context, args writeOffArgs) (struct{}, error) {
	return change(ctx, h.backend, func(s *server.Server) error {
		if len(args.Phones) > 0 {
			return s.WriteOffPhones(args.Phones, args.Off)
		}
		if args.Gap == nil {
			args.Gap = s.EveryPosition()
		}
		return s.WriteOffGap(args.Gap, args.Off)
	})
}
