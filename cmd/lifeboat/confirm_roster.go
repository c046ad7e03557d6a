package main

import (
	"context"

	"github.com/spf13/cobra"

	"lifeboat/internal/service/control"
)

func newConfirmRosterCommand() *cobra.Command {
	var dir string
	cmd := &cobra.Command{
		Use:   "confirm-roster --data DIR",
		Short: "Say that the roster has every phone, where the phones cannot prove it",
		Long: "Say that `lifeboat status --json` lists every phone that ever joined this site.\n" +
			"This is needed only when the status asks for it. Open the app on every phone that you can find first.",
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			return change(cmd, dir, func(ctx context.Context, c *control.Client) error {
				return confirmAct(cmd, c, c.ConfirmRoster(ctx), "The roster is confirmed.")
			})
		},
	}
	serverDataFlag(cmd, &dir)
	return cmd
}
