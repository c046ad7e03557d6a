package main

import (
	"errors"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/server/safety/checkpoints"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/service/control"
	"lifeboat/internal/service/verify"
	"lifeboat/internal/storage/folder"
)

func newCheckpointCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "checkpoint --data DIR",
		Short: "Print a server's or a phone's newest checkpoint",
		Long: "Print a server's or a phone's newest checkpoint: a few signed lines that say what the history was, and hold no record.\n" +
			"A leading server first signs for all that is safe now. Keep the text, and `lifeboat verify --checkpoint` can\n" +
			"show later that a folder or an archive has exactly that history.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			c, err := newestCheckpoint(cmd, dir)
			if err != nil {
				return err
			}
			_, err = cmd.OutOrStdout().Write(c.Text())
			return err
		},
	}
	requiredFlag(cmd, &dir, "data", "the server's or phone's folder, `DIR`")
	stoppedKitFlag(cmd)
	return cmd
}

// newestCheckpoint asks the server if one is leading on the folder, and otherwise reads the disk.
func newestCheckpoint(cmd *cobra.Command, dir string) (checkpoint.Checkpoint, error) {
	if folder.IsPhone(dir) {
		return verify.NewestCheckpoint(dir, keySource(cmd, dir))
	}
	client, err := reach(cmd, dir, waitToRead)
	if errors.Is(err, control.ErrNotRunning) && !folder.NeverServed(dir) {
		return verify.NewestCheckpoint(dir, keySource(cmd, dir))
	} else if err != nil {
		return checkpoint.Checkpoint{}, err
	}
	if role, err := client.Role(cmd.Context()); err == nil && (role.Spare || role.DiskError != "") {
		tell(cmd, "This server is a spare, or cannot write, and signs nothing. This is the newest that it was given; see its time.")
		return verify.NewestCheckpoint(dir, keySource(cmd, dir))
	}
	return client.Checkpoint(cmd.Context())
}

func printCheckpointStanding(t table, c *checkpoints.Standing) {
	if c == nil {
		return
	}
	t.row("checkpoint\t%s, of %d events, signed at %s; %s", c.Code, c.Events, c.Time.Format(time.RFC3339), control.DescribeCheckpoint(c))
}
