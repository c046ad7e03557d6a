package control

import (
	"cmp"
	"context"
	"errors"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/trust"
	"lifeboat/internal/storage/kit"
)

// A change of kit has three steps. The server keeps nothing between them but the phones' agreements, so any step can be
// made again, at this server or at its replacement.
//
//  1. Staff type a draft's code into their phones. PollKit counts them.
//  2. Once enough have, IssueKit makes a whole kit of the draft. The old kit and the new both work.
//  3. The operator shows the new kit, and so that they have it. FinishKitChange ends the old one.

const (
	pollKitCommand   command[trust.KitCode, server.KitPoll] = "/poll-kit"
	issueKitCommand  command[kit.Draft, []byte]             = "/issue-kit"
	finishKitCommand command[[]byte, KitProgress]           = "/finish-kit-change"
)

// KitProgress is how far the last step has come.
type KitProgress struct {
	// Done is set once the new kit is in force on the server.
	Done bool `json:"done"`
	// Waiting says why it is not. The caller is to ask again.
	Waiting string `json:"waiting,omitempty"`
}

// PollKit asks which phones have agreed to a code.
func (c *Client) PollKit(ctx context.Context, code trust.KitCode) (server.KitPoll, error) {
	return pollKitCommand.call(ctx, c, code)
}

func (h handlers) pollKit(ctx context.Context, code trust.KitCode) (server.KitPoll, error) {
	return PollKit(ctx, h.backend, code)
}

// PollKit is Client.PollKit for a server in this process.
func PollKit(ctx context.Context, backend Backend, code trust.KitCode) (server.KitPoll, error) {
	return query(ctx, backend, func(s *server.Server) server.KitPoll { return s.PollKit(code) })
}

func requireAgreement(ctx context.Context, backend Backend, code trust.KitCode) error {
	poll, err := PollKit(ctx, backend, code)
	return cmp.Or(err, poll.Shortfall())
}

// IssueKit has the server make a whole kit of a draft to which enough phones have agreed.
func (c *Client) IssueKit(ctx context.Context, draft kit.Draft) (*kit.Kit, error) {
	if _, err := c.Role(ctx); err != nil { // a secret goes only to a port that has just proved to be the server's
		return nil, err
	}
	text, err := issueKitCommand.call(ctx, c, draft)
	if err != nil {
		return nil, err
	}
	return kit.Parse(text)
}

func (h handlers) issueKit(ctx context.Context, draft kit.Draft) ([]byte, error) {
	host, running := h.backend.(*serverhost.Host)
	if !running {
		return nil, ErrNotRunning
	}
	k, err := IssueKit(ctx, host, draft)
	if err != nil {
		return nil, err
	}
	return k.Marshal(), nil
}

// IssueKit is Client.IssueKit for a server in this process.
func IssueKit(ctx context.Context, host *serverhost.Host, draft kit.Draft) (*kit.Kit, error) {
	if err := requireAgreement(ctx, host, draft.Code()); err != nil {
		return nil, err
	}
	k, err := host.Folder().Identity.Successor(draft)
	if err != nil {
		return nil, err
	}
	k.Network, err = query(ctx, host, host.Network)
	return k, err
}

// FinishKitChange takes the last step as far as it can go now.
func (c *Client) FinishKitChange(ctx context.Context, k *kit.Kit) (KitProgress, error) {
	if _, err := c.Role(ctx); err != nil {
		return KitProgress{}, err
	}
	return finishKitCommand.call(ctx, c, k.Marshal())
}

func (h handlers) finishKitChange(ctx context.Context, text []byte) (KitProgress, error) {
	host, running := h.backend.(*serverhost.Host)
	k, err := kit.Parse(text)
	if err != nil || !running {
		return KitProgress{}, cmp.Or(err, ErrNotRunning)
	}
	return FinishKitChange(ctx, host, k)
}

// FinishKitChange is Client.FinishKitChange for a server in this process. A server of an earlier kit first restarts as one
// of the new, so that it is never revoked by its own record.
func FinishKitChange(ctx context.Context, host *serverhost.Host, k *kit.Kit) (KitProgress, error) {
	err := changeKit(ctx, host, k)
	for _, passing := range []error{serverhost.ErrUnavailable, server.ErrNotStamping, server.ErrRebuilding} {
		if errors.Is(err, passing) {
			return KitProgress{Waiting: passing.Error()}, nil
		}
	}
	return KitProgress{Done: err == nil}, err
}

func changeKit(ctx context.Context, host *serverhost.Host, k *kit.Kit) error {
	if k.Lineage() == "" {
		return errors.New("that is a site's first kit, and not a new one")
	}
	if k.Succeeds(host.Identity()) {
		refusal, err := query(ctx, host, func(s *server.Server) error { return s.Roster().CheckNextKit(k.Lineage()) })
		if err := cmp.Or(err, refusal, requireAgreement(ctx, host, k.ChangeCode())); err != nil {
			return err
		}
		host.TakeUpKit(k)
		return serverhost.ErrUnavailable
	}
	if err := k.Replaces(host.Identity()); err != nil {
		return err
	}
	refusal, err := query(ctx, host, func(s *server.Server) error { return s.ChangeKit(k.Root()) })
	return cmp.Or(err, refusal)
}
