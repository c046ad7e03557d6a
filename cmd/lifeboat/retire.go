package main

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/core/server"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/control"
)

func newRetireCommand() *cobra.Command {
	var dir string
	var wait time.Duration
	cmd := &cobra.Command{
		Use:   "retire --data DIR NAME",
		Short: "Move a leaver's duty to other phones, then have the phone erase itself",
		Long: "Retire the phone of someone who is leaving. It hands over its writes, and other phones take on what it kept.\n" +
			"It erases itself only when all of that is safe without it. This cannot be undone.",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			name := args[0]
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				if err := c.Retire(ctx, name); err != nil {
					return err
				}
				if awaitErased(ctx, c, name, wait) {
					return confirmAct(cmd, c, nil, "Retired the phone %s. It has erased itself.", name)
				}
				return confirmAct(cmd, c, nil, "The phone %s is retiring, and has not erased itself yet. "+
					"Keep the app open on it, and on other phones, until `lifeboat status` no longer lists it.", name)
			})
		},
	}
	serverDataFlag(cmd, &dir)
	cmd.Flags().DurationVar(&wait, "wait", 30*time.Second, "how long to wait for a connected phone to erase itself")
	return cmd
}

// awaitErased reports whether a retiring phone has erased itself. It does not wait for one that is away.
func awaitErased(ctx context.Context, c *control.Client, name string, wait time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, wait)
	defer cancel()
	for {
		status, err := c.Status(ctx)
		at := slices.IndexFunc(status.Phones, func(p server.PhoneStatus) bool { return p.Name == name })
		if err != nil || at < 0 {
			return false
		}
		if phone := status.Phones[at]; phone.Retired || !phone.Online || !wake.After(ctx, 250*time.Millisecond) {
			return phone.Retired
		}
	}
}
