package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

func newServerNameCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "server --data DIR KEY NAME",
		Short: "Name one of the site's own servers, so that it is not announced as new",
		Args:  cobra.ExactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.NameServer(ctx, args[0], args[1]), "Server %s is now named %q.", args[0], args[1])
			})
		},
	}
	serverDataFlag(cmd, &dir)
	return cmd
}
