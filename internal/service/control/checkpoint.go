package control

import (
	"context"
	"errors"
	"fmt"

	"github.com/dustin/go-humanize/english"

	"lifeboat/internal/core/server"
	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/format/checkpoint"
)

const checkpointCommand command[struct{}, string] = "/checkpoint"

// ErrNoCheckpoint is the answer of a server that has none, and cannot sign one.
var ErrNoCheckpoint = errors.New("there is no checkpoint yet; a server signs one once some record is safe on three phones, and nothing is missing")

// Checkpoint has the server sign for all that is safe now. If it cannot, as in a rebuild, this is the newest that it has.
func (c *Client) Checkpoint(ctx context.Context) (checkpoint.Checkpoint, error) {
	text, err := checkpointCommand.call(ctx, c, struct{}{})
	if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	return checkpoint.Parse([]byte(text))
}

func (h handlers) checkpoint(ctx context.Context, _ struct{}) (string, error) {
	c, err := CheckpointOf(ctx, h.backend)
	return string(c.Text()), err
}

// CheckpointOf is Client.Checkpoint for a server in this process.
func CheckpointOf(ctx context.Context, backend Backend) (newest checkpoint.Checkpoint, err error) {
	draft, err := query(ctx, backend, (*server.Server).DraftCheckpoint)
	if err != nil {
		return newest, err
	}
	var signed checkpoints.Signing
	if draft != nil {
		signed = draft.Sign()
	}
	found := false
	err = backend.Do(ctx, func(s *server.Server) {
		if draft != nil {
			s.KeepCheckpoint(signed)
		}
		newest, found = s.Checkpoint()
	})
	if err == nil && !found {
		err = ErrNoCheckpoint
	}
	return newest, err
}

// DescribeCheckpoint says in a few words how the history stands against a checkpoint.
func DescribeCheckpoint(c *checkpoints.Standing) string {
	text := describeVerdict(c)
	if c.LeftOut > 0 {
		text += fmt.Sprintf("; it leaves out %s written off", english.Plural(c.LeftOut, "earlier entry that is", "earlier entries that are"))
	}
	if c.Revoked {
		text += "; its server has since been revoked"
	}
	return text
}

func describeVerdict(c *checkpoints.Standing) string {
	switch c.Verdict {
	case checkpoint.Matches:
		return fmt.Sprintf("the history matches it, and %s for it", english.Plural(c.Vouched, "phone vouches", "phones vouch"))
	case checkpoint.Incomplete:
		return fmt.Sprintf("%d of its entries are missing", c.Lacking)
	case checkpoint.Excepted:
		return fmt.Sprintf("%d of its entries are written off or void, so it cannot be checked", c.Lacking)
	case checkpoint.Differs:
		return "THE HISTORY DOES NOT MATCH IT"
	}
	return "it is being checked"
}
